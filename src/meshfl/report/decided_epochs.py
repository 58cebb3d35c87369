"""The roster, settings, chains and round schedule of a run, as its decided epochs fix them."""

import math

import numpy as np

from meshfl.protocol.history import HeadSummary, Propose
from meshfl.protocol.policy import Policy
from meshfl.protocol.settings import FleetSettings
from meshfl.report.topology import Mask


class DecidedEpochs:
    def __init__(self, device_count: int) -> None:
        """Until the first decision, the roster is taken to be all `device_count` devices."""
        self.newest = Propose(0, "", "", ((0, device_count),), "", ())
        self.roster_size = device_count
        # The clusters that have members.
        self.heads: tuple[HeadSummary, ...] = ()
        # Epoch numbers that were left out during this run.
        self.skipped_count = 0
        # These cost traffic even without a new version.
        self.frozen_numbers: set[int] = set()
        # No round is due before the last change of the interval, or while a cluster is frozen.
        self.min_due_seconds = 0.0
        self._new_ids: set[str] = set()

    def add_epoch(self, proposal: Propose, seconds: float) -> None:
        previous, self.newest = self.newest, proposal
        self.roster_size = sum(end - start for start, end in proposal.roster)
        self.heads = tuple(
            h for h in proposal.heads if h.member_count or h.max_member_count or h.learners
        )
        if known_ids := {head.cluster_id for head in previous.heads}:
            self._new_ids |= {head.cluster_id for head in proposal.heads} - known_ids
        if proposal.epoch > previous.epoch:
            self.skipped_count += proposal.gap_length
        is_changed = previous.round_interval_seconds not in (None, proposal.round_interval_seconds)
        if proposal.frozen_ids:
            self.frozen_numbers.add(proposal.epoch)
            self.min_due_seconds = math.inf
        elif is_changed or self.min_due_seconds == math.inf:
            self.min_due_seconds = seconds

    def take_new_chains(self, ignored_percent: int) -> list[str]:
        """Return each cluster that an epoch has added, once.

        The smallest ones are held back while they have at most `ignored_percent` of the roster.
        """
        counts = {
            head.cluster_id: max(head.member_count, head.max_member_count) + head.learner_count
            for head in self.newest.heads
            if head.cluster_id in self._new_ids
        }
        taken_ids = []
        while 100 * sum(counts.values()) > ignored_percent * self.roster_size:
            taken_ids.append(max(counts, key=counts.__getitem__))
            del counts[taken_ids[-1]]
        self._new_ids = set(counts)
        return taken_ids

    def override_settings(self, settings: FleetSettings) -> FleetSettings:
        return Policy(settings=self.newest.settings).override_settings(settings)

    def get_round_interval(self, default_seconds: float) -> float:
        recorded_seconds = self.newest.round_interval_seconds
        return default_seconds if recorded_seconds is None else recorded_seconds


def build_roster_mask(roster: tuple[tuple[int, int], ...], device_count: int) -> Mask:
    mask = np.zeros(device_count, np.bool_)
    for start, end in roster:
        mask[start:end] = True
    return mask
