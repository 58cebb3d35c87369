"""The timing parameters of the simulated links, disks and processors."""

from dataclasses import dataclass, replace

from meshfl.errors import InputError
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES


@dataclass(frozen=True)
class RadioProfile:
    bits_per_second: float
    frame_loss: float = 0.0
    # A burst takes all frames in one direction of a link for this long.
    burst_seconds: float = 0.5
    payload_bytes: int = MAX_DATAGRAM_BYTES
    # Added to each frame: 52 for the preamble, the MAC header and its acknowledgment, 28 for
    # compressed IPv6 and UDP, and 26 for the transport's record.
    header_bytes: int = 106
    # The payloads of the transport's handshake, which alternate and start at the dialing end.
    handshake_flight_bytes: tuple[int, ...] = (194, 894, 624, 49)
    # The share of the airtime that the broadcast schedule leaves.
    unicast_share: float = 1.0
    # The probability that a frame also occupies the radio of each other neighbor of its sender.
    interference: float = 0.0
    # If positive, links have path loss, fading and shadowing with this standard deviation.
    shadowing_db: float = 0.0
    # This share of the links is down in `outage_share` of the minutes; see simulator.channel.
    flapping_link_share: float = 1.0
    outage_share: float = 0.0


@dataclass(frozen=True)
class LinkProfile:
    # Least one-way latency between nodes, which is the lookahead of the simulation.
    hop_seconds: float = 0.0005
    # What hosts assume for one hop until they have measured a wave.
    estimated_hop_seconds: float = 0.002
    # Each frame between nodes takes a uniform extra time of up to this much.
    jitter_seconds: float = 0.0002
    # Mean; each write takes between 0.5 and 1.5 times as long.
    fsync_seconds: float = 0.002
    # Silence after which a connection between nodes closes. Radios have no connections.
    keepalive_timeout_seconds: float = 3.0
    # A closed connection reopens within this time once both nodes can communicate.
    redial_seconds: float = 0.25
    # Processor time for encoding, decoding and merging one message.
    message_seconds: float = 10e-6
    # Multiplies `message_seconds` and the costs in simulator.costs.
    processor_slowdown: float = 1.0
    # With a radio, every device has its own radio and processor, and `hop_seconds` applies to
    # every device link. Without, a node has one core and links inside it take no time.
    radio: RadioProfile | None = None


_WISUN_150 = LinkProfile(
    hop_seconds=0.065,
    estimated_hop_seconds=0.065,
    jitter_seconds=0.0,
    fsync_seconds=0.02,
    processor_slowdown=50.0,
    radio=RadioProfile(150_000, frame_loss=0.01),
)
# With frequency hopping over 10 channels, a neighbor shares the sender's one time in ten.
_SHARED_RADIO = RadioProfile(150_000, frame_loss=0.01, unicast_share=0.75, interference=0.1)
LINK_PROFILES = {
    "lan": LinkProfile(),
    "wisun-150": _WISUN_150,
    "wisun-50": replace(_WISUN_150, radio=RadioProfile(50_000, frame_loss=0.1)),
    "wisun-150-interference": replace(_WISUN_150, radio=_SHARED_RADIO),
    "wisun-150-flapping": replace(_WISUN_150, radio=replace(_SHARED_RADIO, outage_share=0.1)),
    "wisun-150-imperfect": replace(
        _WISUN_150,
        radio=replace(_SHARED_RADIO, shadowing_db=6.0, flapping_link_share=0.2, outage_share=0.25),
    ),
    # One-core virtual machines with back-to-back rounds; see journal/many-machines.md.
    "datacenter": LinkProfile(
        hop_seconds=0.002,
        jitter_seconds=0.001,
        keepalive_timeout_seconds=1.0,
        redial_seconds=1.0,
        message_seconds=15e-6,
        processor_slowdown=2.0,
    ),
}


def get_link_profile(name: str) -> LinkProfile:
    if name not in LINK_PROFILES:
        raise InputError(f"unknown link profile {name!r}; choose one of {', '.join(LINK_PROFILES)}")
    return LINK_PROFILES[name]
