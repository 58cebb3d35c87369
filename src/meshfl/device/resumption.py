"""What the signed changes on a device's node say about the start of a generation."""

from meshfl.consensus.events import Resumption
from meshfl.protocol.effects import Port
from meshfl.protocol.policy import find_first_epoch
from meshfl.protocol.records import Epoch
from meshfl.protocol.workload import Platform


def read_resumption(head: Epoch, platform: Platform, port: Port) -> Resumption | None:
    if not head.partition:
        return None
    return Resumption(find_first_epoch(platform.directives), port.get_revoked_devices())
