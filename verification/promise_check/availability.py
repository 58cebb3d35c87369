"""P4, availability and progress, which depend on the phase of the run."""

import math
from bisect import bisect_left
from collections import defaultdict

from verification.promise_check.fault_log import PHASES, FaultEvent

# From the start of a phase: time to end the fault, restart, redial, and notice a cut or a heal.
SETTLING_SECONDS = 15
MAX_LAG_ROUNDS = 3
# The first new epoch after a blackout advances the number by at least this much.
MIN_EPOCH_GAP = 500_000


class AvailabilityChecker:
    def __init__(self, results, fault_events, safety, settling_seconds):
        self._settling_seconds = settling_seconds
        self._check = results.check
        self._safety = safety
        self._phases = [FaultEvent(0, "faults"), *(e for e in fault_events if e.kind in PHASES)]
        # By phase: each node's first epoch, the minority's epochs, and the saved versions.
        self._first_epochs = defaultdict(dict)
        self._minority_epochs = defaultdict(list)
        self._saved_versions = defaultdict(dict)
        self._newest_epochs = defaultdict(int)
        self._settled_phases = set()
        # By node: the head rounds at its previous response, hence before its next request.
        self._earlier_head_rounds = defaultdict(dict)
        # By healthy phase: seconds until the last response with a lagging device.
        self.catch_up_seconds = {}

    def add_exchange(self, exchange):
        if exchange.operation == "forecast" and exchange.status:
            loads = exchange.response["load_kw"] if exchange.status == 200 else [None]
            is_finite = all(load is not None and math.isfinite(load) for load in loads)
            self._check("forecast", loads and is_finite, exchange)
        phase = self._get_phase(exchange.start_time)
        if phase.kind == "faults" or phase != self._get_phase(exchange.end_time):
            return
        is_settled = exchange.start_time > phase.time + self._settling_seconds
        if is_settled:
            self._settled_phases.add(phase)
        if is_settled or phase.kind == "cut":
            other_status = 404 if exchange.operation == "model" else None
            self._check("available", exchange.status in (200, other_status), exchange)
        match exchange.operation, exchange.status:
            case "fleet", 200:
                self._add_epoch(phase, exchange.node, exchange.response["epoch"])
            case "versions", 200:
                saved = self._saved_versions[phase]
                for version in exchange.response:
                    cluster_id = version["cluster_id"]
                    saved[cluster_id] = max(saved.get(cluster_id, 0), version["version"])
            case "devices", 200 if phase.kind == "healthy":
                self._check_lag(phase, exchange, is_settled)
            case "devices", 200 if is_settled and exchange.node in phase.nodes:
                for device in exchange.response:
                    has_counts = any(character.isdigit() for character in device["reason"] or "")
                    is_paused = device["state"] == "paused" and has_counts
                    self._check("minority_reason", is_paused, exchange.start_time, device)

    def finish_checks(self):
        for phase, first_epochs in self._first_epochs.items():
            # One more epoch may have been decided but not yet visible.
            old_epoch = self._get_next_epoch(max(first_epochs.values()))
            for node, epoch in self._minority_epochs[phase]:
                self._check("minority_stops", epoch <= old_epoch, phase, node, epoch, old_epoch)
            if phase.kind == "healthy" and phase in self._settled_phases:
                for cluster in self._safety.epochs[self._newest_epochs[phase]]["clusters"]:
                    version = self._saved_versions[phase].get(cluster["cluster_id"], 0)
                    is_new = cluster["round"] <= 1 and self._newest_epochs[phase] > old_epoch
                    self._check("progress", is_new or version > old_epoch, phase, cluster)

    def _get_next_epoch(self, epoch):
        observed = min((number for number in self._safety.epochs if number > epoch), default=0)
        return observed if observed >= epoch + MIN_EPOCH_GAP else epoch + 1

    def _get_phase(self, time):
        return self._phases[bisect_left(self._phases, time, key=lambda phase: phase.time) - 1]

    def _add_epoch(self, phase, node, epoch):
        self._first_epochs[phase].setdefault(node, epoch)
        self._newest_epochs[phase] = max(self._newest_epochs[phase], epoch)
        if node in phase.nodes:
            self._minority_epochs[phase].append((node, epoch))

    def _check_lag(self, phase, exchange, is_settled):
        head_rounds = self._earlier_head_rounds[exchange.node]
        self._earlier_head_rounds[exchange.node] = dict(self._safety.head_rounds)
        for device in exchange.response:
            serving = device["serving"]
            head_round = head_rounds.get(serving["cluster_id"], 0) if serving else None
            is_current = serving and head_round - serving["round"] <= MAX_LAG_ROUNDS
            if not is_current:
                self.catch_up_seconds[phase] = exchange.start_time - phase.time
            if is_settled:
                self._check("lag", is_current, exchange.start_time, device, head_round)
