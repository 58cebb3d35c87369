"""The propose wave and its commit as scalar loops over arrays, compiled by Numba.

    pip install numba
    python experiments/array_proposal.py [--devices 12500]

It takes the tree, the clusters and the records of a simulation of the product, and times both from
a proposal until every device serves. Devices still learn only from messages, which cross only
provisioned links, and vote only after their write. Repairs, restarts, markers, timeouts, other
nodes and exact byte counts are left out. See journal/device-cpu.md.
"""

import argparse
import gc
import resource
import time
from statistics import median

import numpy as np
from msgspec import structs

from meshfl.archive import layout
from meshfl.protocol import history
from meshfl.protocol.durable import DurableState
from meshfl.protocol.round_messages import Propose
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.simulation import Simulation

PROPOSE, PUSH, REPLY, NOTICE, DURABLE = range(5)
NO_DEVICE = -1
MIN_VOTE_BATCH = 500
SLICE_EVENT_COUNT = 1000
SLICES_PER_WRITE = 3
EPOCH_COUNT = 5


def define_record(names):
    return np.dtype([(name, np.int32) for name in names.split()], align=True)


# A vote set is a list that is linked through `next_voter`, so a merge takes constant time.
_VOTES, _SUBTREE = "first_voter last_voter vote_count", "device_count height cluster_mask"
DEVICE = define_record(
    "parent first_link link_count child_count sequence pending_count is_open has_notice "
    "cluster_index head promised accepted_ballot accepted holds_vote model_epoch model_mask "
    f"write_id served sent_count next_voter {_VOTES}"
)
# A device's children come first.
LINK = define_record(f"neighbor is_pending {_SUBTREE}")
MESSAGE = define_record(f"source target kind sequence number ballot is_final {_VOTES} {_SUBTREE}")
HOST = define_record("first_message next_message write_count served_count")


def build_kernels(jit):
    """Return `deliver_messages` and `complete_writes`. `jit` decorates each function."""

    @jit
    def send_message(host, queue, source, target, kind, sequence):
        message = queue[host.next_message % len(queue)]
        host.next_message += 1
        message.source, message.target = source, target
        message.kind, message.sequence = kind, sequence
        return message

    @jit
    def forward_message(host, queue, links, index, device, message):
        for link in links[device.first_link : device.first_link + device.child_count]:
            cluster_mask = message.cluster_mask & link.cluster_mask
            if cluster_mask or message.kind != PUSH:
                sent = send_message(
                    host, queue, index, link.neighbor, message.kind, device.sequence
                )
                sent.number, sent.ballot = message.number, message.ballot
                sent.cluster_mask = cluster_mask
                link.is_pending |= message.kind == PROPOSE
                device.sent_count += 1

    @jit
    def persist_state(host, writes, index, device):
        device.write_id += 1
        writes[host.write_count] = index
        host.write_count += 1

    @jit
    def add_votes(devices, device, first_voter, last_voter, vote_count):
        if device.vote_count:
            devices[device.last_voter].next_voter = first_voter
        else:
            device.first_voter = first_voter
        device.last_voter = last_voter
        device.vote_count += vote_count

    @jit
    def reply_if_due(host, queue, links, index, device):
        is_final = not (device.pending_count or device.holds_vote)
        is_due = is_final or device.vote_count >= MIN_VOTE_BATCH
        if not (is_due and device.is_open) or device.parent == NO_DEVICE:
            return
        reply = send_message(host, queue, index, device.parent, REPLY, device.sequence)
        reply.is_final, reply.vote_count = is_final, device.vote_count
        reply.first_voter, reply.last_voter = device.first_voter, device.last_voter
        reply.device_count, reply.height, reply.cluster_mask = 1, 0, 1 << device.cluster_index
        for link in links[device.first_link : device.first_link + device.child_count]:
            reply.device_count += link.device_count
            reply.height = max(reply.height, link.height + 1)
            reply.cluster_mask |= link.cluster_mask
        device.is_open, device.vote_count = not is_final, 0
        device.sent_count += 1

    @jit
    def deliver_message(host, queue, devices, links, writes, message):
        index, kind = message.target, message.kind
        device = devices[index]
        if kind == DURABLE:
            if message.sequence != device.write_id:
                return
            if device.holds_vote:
                device.holds_vote = False
                add_votes(devices, device, index, index, 1)
                reply_if_due(host, queue, links, index, device)
            elif device.model_epoch == device.head and device.head > device.served:
                device.served = device.head
                host.served_count += device.model_mask >> device.cluster_index & 1
        elif kind == REPLY:
            for link in links[device.first_link : device.first_link + device.child_count]:
                if link.neighbor == message.source and message.sequence == device.sequence:
                    link.device_count, link.height = message.device_count, message.height
                    link.cluster_mask = message.cluster_mask
                    if message.vote_count:
                        voters = message.first_voter, message.last_voter, message.vote_count
                        add_votes(devices, device, *voters)
                    if message.is_final and link.is_pending:
                        link.is_pending = False
                        device.pending_count -= 1
                    reply_if_due(host, queue, links, index, device)
        elif message.source != device.parent:
            return
        elif kind == PROPOSE and message.sequence > device.sequence:
            device.sequence, device.pending_count = message.sequence, device.child_count
            device.is_open, device.has_notice, device.vote_count = True, False, 0
            forward_message(host, queue, links, index, device, message)
            if message.number == device.head + 1 and message.ballot >= device.promised:
                device.promised = device.accepted_ballot = message.ballot
                device.accepted, device.holds_vote = message.number, True
                persist_state(host, writes, index, device)
            reply_if_due(host, queue, links, index, device)
        elif kind == PUSH:
            device.model_epoch, device.model_mask = message.number, message.cluster_mask
            forward_message(host, queue, links, index, device, message)
        elif kind == NOTICE and not device.has_notice:
            device.has_notice, device.is_open = True, False
            forward_message(host, queue, links, index, device, message)
            if device.accepted == message.number:
                device.head, device.accepted, device.accepted_ballot = message.number, 0, 0
                device.holds_vote = False
                persist_state(host, writes, index, device)

    @jit
    def deliver_messages(hosts, queue, devices, links, writes, event_count):
        host = hosts[0]
        while host.first_message < host.next_message and event_count:
            message = queue[host.first_message % len(queue)]
            host.first_message += 1
            event_count -= 1
            is_provisioned = message.source == NO_DEVICE
            if not is_provisioned:
                sender = devices[message.source]
                for link in links[sender.first_link : sender.first_link + sender.link_count]:
                    if link.neighbor == message.target:
                        is_provisioned = True
                        break
            if is_provisioned:
                deliver_message(host, queue, devices, links, writes, message)

    @jit
    def complete_writes(hosts, queue, indexes, write_ids):
        for position in range(len(indexes)):
            send_message(
                hosts[0], queue, NO_DEVICE, indexes[position], DURABLE, write_ids[position]
            )

    return deliver_messages, complete_writes


class ArrayHost:
    """Python does what is needed once per host or per distinct state."""

    def __init__(self, product_devices, kernels):
        self._deliver_messages, self._complete_writes = kernels
        self.devices = devices = np.zeros(len(product_devices), DEVICE).view(np.recarray)
        rows = []
        for index, product in enumerate(product_devices):
            children, device = product.waves.children, devices[index]
            device.parent, device.head = product.waves.position.parent, product.get_head().number
            device.first_link, device.link_count = len(rows), len(product.tree.links)
            device.child_count, device.cluster_index = (
                len(children),
                product.membership.cluster_index,
            )
            rows += [(c, 0, s.device_count, s.height, s.cluster_mask) for c, s in children.items()]
            others = sorted(product.tree.links.keys() - children, key=lambda n: n != device.parent)
            rows += [(neighbor, 0, 0, 0, 0) for neighbor in others]
        self.links = np.array(rows, LINK).view(np.recarray)
        self._root = int(devices.parent.argmin())
        self._hosts = np.zeros(1, HOST).view(np.recarray)
        self._queue = np.zeros(8 * len(devices), MESSAGE).view(np.recarray)
        self._writes = np.zeros(2 * len(devices), np.int32)
        self.entries = []

    def run_epoch(self, parent, epoch, slice_event_count):
        """Return the number of events until all devices serve `epoch`."""
        host, root = self._hosts[0], self.devices[self._root]
        host.served_count, first_message, is_decided = 0, int(host.first_message), False
        self._send_to_root(PROPOSE, epoch)
        self._send_to_root(PUSH, epoch)
        arrays = self._hosts, self._queue, self.devices, self.links, self._writes
        arrays = [np.asarray(array).view(array.dtype) for array in arrays]
        while host.served_count < len(self.devices):
            for _ in range(SLICES_PER_WRITE * SLICE_EVENT_COUNT // slice_event_count):
                self._deliver_messages(*arrays, slice_event_count)
            self._commit_writes(parent, epoch)
            if not is_decided and 2 * root.vote_count > len(self.devices):
                is_decided = True
                self._send_to_root(NOTICE, epoch)
        return int(host.first_message) - first_message

    def _send_to_root(self, kind, epoch):
        host = self._hosts[0]
        message = self._queue[host.next_message % len(self._queue)]
        host.next_message += 1
        message.source, message.target, message.kind = NO_DEVICE, self._root, kind
        message.sequence = message.number = epoch.number
        message.ballot, message.cluster_mask = 1, (1 << len(epoch.record.clusters)) - 1

    def _commit_writes(self, parent, epoch):
        """Encode one row and the history entries for each distinct state, as the product does."""
        host = self._hosts[0]
        indexes, host.write_count = np.unique(self._writes[: host.write_count]), 0
        written = self.devices[indexes]
        keys, groups = 2 * written.cluster_index + (written.head == epoch.number), {}
        for key in np.unique(keys).tolist():
            head = epoch.record.clusters[key // 2].head
            if key % 2:
                state = DurableState(epoch, False, (1, 0), cluster_id=head.cluster_id)
                events = (
                    history.Commit(epoch.number, epoch.hex_hash, head.cluster_id),
                    history.Serve(head.cluster_id, head.version, head.round, head.model_hash.hex()),
                )
            else:
                state = DurableState(parent, False, (1, 0), (1, 0), epoch, head.cluster_id)
                events = (history.Vote(epoch.number, epoch.hex_hash, "confirmed", (1, 0)),)
            groups[state] = indexes[keys == key].tolist()
            self.entries += [(groups[state], event) for event in events]
        layout.encode_states(0, groups)
        self._complete_writes(self._hosts, self._queue, indexes, written.write_id.copy())


def list_servers(entries):
    """Return each device with each Serve event."""
    served = ((devices, event) for devices, event in entries if type(event) is history.Serve)
    return sorted((index, structs.astuple(event)) for devices, event in served for index in devices)


def time_product(simulation, root):
    """Run the next epoch. Return the CPU seconds from its proposal on, and its history."""
    number = root.get_head().number
    simulation.run_until(
        lambda: (
            type(request := root.participant.task.request) is Propose
            and request.header.head_epoch == number
        )
    )
    start_time, entry_count = time.process_time(), len(simulation.entries)
    simulation.run_for(2)
    seconds = time.process_time() - start_time
    return seconds, [(entry.devices, entry.event) for entry in simulation.entries[entry_count:]]


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--devices", type=int, default=12_500)
    device_count = parser.parse_args().devices
    start_time, start_kb = time.process_time(), resource.getrusage(0).ru_maxrss
    import numba

    kernels = build_kernels(numba.njit)
    import_seconds, import_kb = time.process_time() - start_time, resource.getrusage(0).ru_maxrss
    print(f"Numba's import: {import_seconds:.2f} s and {(import_kb - start_kb) / 1000:.0f} MB")
    variants = {
        "arrays, compiled": (kernels, SLICE_EVENT_COUNT),
        "arrays, compiled, one event per call": (kernels, 1),
        "arrays, interpreted": (build_kernels(lambda function: function), SLICE_EVENT_COUNT),
    }
    times = {name: [] for name in ("product", *variants)}
    gc.disable()
    plan = plan_light_fleet(LightFleet(device_count, 1, 7, round_interval_seconds=30))
    with Simulation(plan) as simulation:
        simulation.run_for(100)
        (host,) = simulation.get_hosts().values()
        devices = [host.get_device(index) for index in range(device_count)]
        root = devices[host.get_proposers()[0]]
        for _ in range(EPOCH_COUNT + 1):
            parent = root.get_head()
            hosts = {name: ArrayHost(devices, variants[name][0]) for name in variants}
            seconds, entries = time_product(simulation, root)
            times["product"].append(seconds)
            for name, array_host in hosts.items():
                start_time = time.process_time()
                event_count = array_host.run_epoch(parent, root.get_head(), variants[name][1])
                times[name].append(time.process_time() - start_time)
                assert list_servers(array_host.entries) == list_servers(entries), name
                sizes = [device.waves.measure_subtree()[0] for device in devices]
                links = array_host.links[array_host.links.device_count > 0]
                assert (links.device_count == np.take(sizes, links.neighbor)).all(), name
    print(f"Compilation: {times['arrays, compiled'][0]:.1f} s")
    print(f"Events per device in the arrays: {event_count / device_count:.2f}")
    for name, (_, *seconds) in times.items():
        values = [1e6 * value / device_count for value in seconds]
        print(
            f"{name}: {median(values):.2f} us per device ({min(values):.2f} to {max(values):.2f})"
        )


if __name__ == "__main__":
    main()
