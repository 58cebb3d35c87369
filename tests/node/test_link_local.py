"""Link-local addresses, each test in a network namespace of its own."""

import ctypes
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import uvloop

from meshfl.node.transport import dtls_carrier, field_peer
from tests.node.test_field_transport import Endpoint
from tests.support.waiting import await_condition

CLONE_NEWNET = 0x40000000


def run_in_namespace(run_scenario):
    """A network namespace belongs to one thread, and to the processes that it starts."""

    def run_thread():
        unshare = getattr(ctypes.CDLL(None), "unshare", None)
        if unshare is None or unshare(CLONE_NEWNET):
            pytest.skip("creating a network namespace needs root on Linux")
        uvloop.run(run_scenario())

    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_thread).result()


def create_interfaces(prefix, first_host):
    commands = [f"link add {prefix}0 type veth peer name {prefix}1"]
    for index in range(2):
        commands.append(f"addr add fe80::{first_host + index}/64 dev {prefix}{index} nodad")
        commands.append(f"link set {prefix}{index} up")
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


async def connect_endpoints(fleet, transport):
    create_interfaces("eth", 8)
    create_interfaces("wpan", 1)
    sender, receiver = (
        Endpoint(
            fleet,
            node,
            transport,
            mesh_listen=f"[::]:{7600 + node}",
            peers={f"node-{1 - node}": f"[fe80::{2 - node}%wpan{node}]:{7601 - node}"},
        )
        for node in range(2)
    )
    await await_condition(lambda: receiver.name in sender.peers)
    await sender.deliver_frame(receiver, b"first")
    return sender, receiver


@pytest.mark.parametrize("transport", ["dtls", "tls", "stream"])
def test_a_dial_uses_the_interface_of_its_zone(create_fleet, transport):
    fleet = create_fleet(3, 3)

    async def run_scenario():
        _, receiver = await connect_endpoints(fleet, transport)
        assert receiver.frames[0] == ("node-0", b"first")

    run_in_namespace(run_scenario)


def test_a_dialed_session_is_replaced_once_its_interface_is_recreated(create_fleet, monkeypatch):
    monkeypatch.setattr(field_peer, "UNANSWERED_SECONDS", 0.1)
    monkeypatch.setattr(dtls_carrier, "INITIAL_RETRY_SECONDS", 0.05)
    fleet = create_fleet(3, 3)

    async def run_scenario():
        sender, receiver = await connect_endpoints(fleet, "dtls")
        subprocess.run(["ip", "link", "delete", "wpan0"], check=True)
        create_interfaces("wpan", 1)
        await sender.deliver_frame(receiver, b"second")

    run_in_namespace(run_scenario)
