"""The true quality of each planned radio link. No device knows it."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshfl.admin.placement import Coordinates, Integers, Placement, Topology
from meshfl.protocol.draws import draw_integer
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.readings.link_survey import NO_SURVEY, LinkSurvey
from meshfl.simulator.profiles import RadioProfile

Floats = NDArray[np.floating[Any]]

PATH_LOSS_EXPONENT = 3.5
# The median margin is 0 dB on links at this quantile of the planned lengths, and on longer ones.
RANGE_QUANTILE = 0.95
# The standard deviation of each transmitter's and each receiver's gain.
DEVICE_OFFSET_DB = 1.5
# The least margin on the best spanning tree, which keeps the mesh connected.
BACKBONE_MARGIN_DB = 6.0
MAC_ATTEMPT_COUNT = 4
# An acknowledgment needs about 2 dB less than a full frame.
FRAME_SIZE_EXPONENT = 0.2
OUTAGE_SECONDS = 60.0
_HASH_RANGE = 1 << 24


def hash_to_fraction(*values: int) -> float:
    """Return a number in [0, 1) that is the same in every process."""
    return draw_integer(*values) % _HASH_RANGE / _HASH_RANGE


def is_link_down(first: int, second: int, seed: int, outage_share: float, time: float) -> bool:
    """A link is down, in both directions, in `outage_share` of its slots of OUTAGE_SECONDS."""
    link_key = hash((seed, min(first, second), max(first, second)))
    slot = int(time / OUTAGE_SECONDS + hash_to_fraction(link_key, seed))
    return hash_to_fraction(slot, link_key, seed) < outage_share


@dataclass(frozen=True)
class LinkQualities:
    """Each array has an entry per directed link, in the order of `Placement.neighbor_indexes`."""

    # The probability that a full frame is lost after all MAC attempts.
    losses: Floats
    outage_shares: Floats


def list_directed_links(placement: Placement) -> tuple[Integers, Integers]:
    degrees = np.diff(placement.neighbor_offsets)
    return np.arange(len(degrees)).repeat(degrees), placement.neighbor_indexes.astype(np.int64)


def find_directed_links(placement: Placement, links: Integers) -> Integers:
    """Return [direction, link]: the indexes in `neighbor_indexes` of `links`, which pair rows."""
    sources, targets = list_directed_links(placement)
    device_count, ends = len(placement.device_ids), np.argsort(placement.rows)[links].T
    return (sources * device_count + targets).searchsorted(ends * device_count + ends[::-1])


def draw_link_qualities(
    topology: Topology,
    placement: Placement,
    radio: RadioProfile | None,
    seed: int,
    survey: LinkSurvey = NO_SURVEY,
) -> LinkQualities | None:
    """Return None if all links are equal.

    `survey` follows `topology.links`. Each value but NaN replaces the drawn one.
    """
    if radio is None or not (radio.shadowing_db or radio.outage_share or not survey.is_empty):
        return None
    random = np.random.default_rng([seed % 2**64, 1])
    sources, targets = list_directed_links(placement)
    device_count = len(placement.device_ids)
    keys = sources * device_count + targets

    def find_links(first: Integers, second: Integers) -> Integers:
        return keys.searchsorted(first.astype(np.int64) * device_count + second)

    reverse_links = find_links(targets, sources)
    # Both directions of a link take their shared draws from this entry.
    shared_links = np.minimum(reverse_links, np.arange(len(keys)))
    is_flapping = random.random(len(keys))[shared_links] < radio.flapping_link_share
    losses = np.zeros(len(keys))
    if radio.shadowing_db and len(keys):
        margins = random.normal(0, radio.shadowing_db, len(keys))[shared_links]
        lengths = _measure_lengths(topology.positions, placement, random)[shared_links]
        relative_lengths = np.clip(lengths / (np.quantile(lengths, RANGE_QUANTILE) or 1), 0.01, 1)
        margins -= 10 * PATH_LOSS_EXPONENT * np.log10(relative_lengths)
        transmit_db, receive_db = random.normal(0, DEVICE_OFFSET_DB, (2, device_count))
        margins += transmit_db[sources] + receive_db[targets]
        tree = find_links(*_find_best_tree(placement, np.minimum(margins, margins[reverse_links])))
        backbone = np.concatenate([tree, reverse_links[tree]])
        margins[backbone] = np.maximum(margins[backbone], BACKBONE_MARGIN_DB)
        is_flapping[backbone] = False
        # Each attempt has independent Rayleigh fading.
        losses = (1 - np.exp(-(10 ** (-margins / 10)))) ** MAC_ATTEMPT_COUNT
    outage_shares = is_flapping * np.float32(radio.outage_share)
    given_outage_shares = None if survey.availability is None else 1 - survey.availability
    for values, given_values in ((losses, survey.loss), (outage_shares, given_outage_shares)):
        if given_values is not None:
            is_given = ~np.isnan(given_values)
            given_links = find_directed_links(placement, topology.links[is_given])
            values[given_links] = given_values[is_given]
    return LinkQualities(losses, outage_shares)


def _measure_lengths(
    positions: Coordinates | None, placement: Placement, random: np.random.Generator
) -> Floats:
    """Without `positions`, each neighbor lies uniformly in a disk."""
    if positions is None:
        return np.sqrt(random.random(len(placement.neighbor_indexes)))
    first, second = (positions[placement.rows[ends]] for ends in list_directed_links(placement))
    lengths: Floats = np.linalg.norm(first - second, axis=1)
    return lengths


def _find_best_tree(placement: Placement, margins: Floats) -> tuple[Integers, Integers]:
    from scipy.sparse import csr_array
    from scipy.sparse.csgraph import minimum_spanning_tree

    costs = margins.max() + 1 - margins, placement.neighbor_indexes, placement.neighbor_offsets
    tree = minimum_spanning_tree(csr_array(costs, shape=(len(placement.device_ids),) * 2)).tocoo()
    return tree.row, tree.col


class Channel:
    """One node's view of `qualities`. The driver keeps `time` at the virtual time."""

    def __init__(self, placement: Placement, qualities: LinkQualities, seed: int) -> None:
        self.time = 0.0
        self._placement, self._qualities, self._seed = placement, qualities, seed
        # For each enrolled device, the initial device whose mesh position it has.
        self._sites: dict[int, int] = {}
        # By (source, target): the success probability of one attempt, and the outage share.
        self._used_links: dict[tuple[int, int], tuple[float, float]] = {}

    def add_successor(self, index: int, predecessor: int) -> None:
        self._sites[index] = self._sites.get(predecessor, predecessor)

    def get_loss(self, source: int, target: int, frame_share: float) -> float:
        """Return the loss probability of a frame with `frame_share` of the full size."""
        link = self._used_links.get((source, target))
        if link is None:
            link = self._used_links[source, target] = self._read_link(source, target)
        success, outage_share = link
        if outage_share and is_link_down(source, target, self._seed, outage_share, self.time):
            return 1.0
        loss: float = (1 - success ** (frame_share**FRAME_SIZE_EXPONENT)) ** MAC_ATTEMPT_COUNT
        return loss

    def _read_link(self, source: int, target: int) -> tuple[float, float]:
        first, second = self._sites.get(source, source), self._sites.get(target, target)
        if first >= MAX_DEVICE_COUNT:
            first, second = second, first
        placement, qualities = self._placement, self._qualities
        neighbors, link = placement.get_neighbors(first), placement.neighbor_offsets[first]
        if second < MAX_DEVICE_COUNT:
            link += neighbors.index(second)
        elif neighbors:
            # A border link has the quality of one of the device's other links.
            link += second % len(neighbors)
        else:
            return 1.0, 0.0
        attempt_loss = float(qualities.losses[link]) ** (1 / MAC_ATTEMPT_COUNT)
        return 1 - attempt_loss, float(qualities.outage_shares[link])
