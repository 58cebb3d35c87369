"""Files of a state directory and of a node directory."""

import hashlib
import tomllib
from collections.abc import Callable
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct
from pyroaring import BitMap

from meshfl.errors import InputError
from meshfl.node.addresses import parse_address
from meshfl.protocol.borders import BorderLink
from meshfl.protocol.levels import FIRST_LEVEL
from meshfl.protocol.records import Epoch, build_epoch
from meshfl.protocol.regions import ONLY_REGION, Region, format_region_key
from meshfl.protocol.settings import DeviceSpec, FleetSettings
from meshfl.storage.files import write_file

# In a state directory.
NODE_LIST_FILE = "nodes.json"
OPERATOR_DIRECTORY = "operator"
API_TOKEN_FILE = "api.token"
METRICS_TOKEN_FILE = "metrics.token"
# In a state directory and in each node directory.
CA_CERTIFICATE_FILE = "ca.crt"
# After a rotation, in the operator's directory and in each node directory.
AUTHORITIES_FILE = "authorities.json"
# In a node directory.
CONFIG_FILE = "node.toml"
PROVISIONING_FILE = "devices.msgpack"
# The signed changes before the node's provisioning. An enrollment's nodes share it by hard links.
CHANGES_FILE = "changes.msgpack"
# The signed bodies of the enrollments that named the node at its provisioning.
ENROLLMENTS_FILE = "enrollments.msgpack"
# Written by `meshfl upgrade`: the ProvisioningHeader.peer_devices that release 0.1 lacks.
PEER_DEVICES_FILE = "peers.msgpack"
# The rating in kW of each device of the node that has one, by identifier.
RATINGS_FILE = "ratings.json"
CERTIFICATE_FILE = "node.crt"
KEY_FILE = "node.key"
WRITE_TOKEN_FILE = "write.token"
DATA_DIRECTORY = "data"

T = TypeVar("T")


class TransportName(StrEnum):
    # For one-device nodes on radio.
    DTLS = "dtls"
    # The same links on TCP, for a network that blocks UDP. It is not the default because it costs
    # 40% more bytes on radio; see journal/field-transport.md.
    TLS = "tls"
    # For nodes with many devices on a fast network.
    STREAM = "stream"


class NodeConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Content of node.toml. The other files of the node are found beside it."""

    format_version: Literal[1] = 1
    name: str
    failure_domain: int
    # Source of the devices' past readings. A relative path starts at the node directory.
    fleet_directory: str
    mesh_listen: str
    # The same on all nodes of a fleet. Directories of release 0.1 lack the key.
    transport: TransportName = TransportName.STREAM
    # On any address but loopback, the API uses TLS and requires a token.
    api_listen: str
    api_token_sha256: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    # Empty in a directory of release 0.1 until `meshfl upgrade`.
    metrics_token_sha256: Annotated[str, Meta(pattern="^([0-9a-f]{64})?$")] = ""
    # Silence after which a peer counts as down. The node adds to it while its own event loop lags.
    peer_timeout_seconds: Annotated[float, Meta(ge=0.1)] = 3.0
    # Interval at which the node looks for new data in the fleet directory's reading files.
    readings_poll_seconds: Annotated[float, Meta(ge=0.1)] = 30.0
    settings: FleetSettings
    # Address to dial for each neighboring node.
    peers: dict[str, str] = {}
    # The same for the nodes of other regions that a border link leads to.
    border_peers: dict[str, str] = {}


class ProvisioningHeader(Struct, frozen=True, kw_only=True):
    """Provisioning without its specs, which take 5 us each to decode."""

    format_version: Literal[1] = 1
    # The devices of `init`; None for a node that was provisioned after the first start.
    initial_device_count: int | None
    # In release 0.1, the content of CHANGES_FILE.
    changes: list[bytes] = []
    # The values of agreed_settings.FIXED_SETTINGS; empty in a directory of release 0.1.
    fixed_settings: dict[str, Any] = {}
    # The half-open range of indexes that each peer's certificate grants; None in release 0.1.
    peer_devices: dict[str, tuple[int, int]] | None = None
    # The serialized roster of epoch 0, unless it holds all initial devices.
    first_roster: bytes | None = None
    region: Region = ONLY_REGION
    border_links: list[BorderLink] = []
    # The protocol level of epoch 0: the highest of the release that ran `init`.
    first_level: int = FIRST_LEVEL

    def build_first_epoch(self) -> Epoch:
        roster = build_first_roster(self.initial_device_count or 0, self.first_roster)
        return build_epoch(0, roster, level=self.first_level)


class Provisioning(ProvisioningHeader, frozen=True, kw_only=True):
    """Content of devices.msgpack: the part of a node's configuration that nobody edits."""

    specs: list[DeviceSpec]


class EncodedProvisioning(ProvisioningHeader, frozen=True, kw_only=True):
    specs: msgspec.Raw


class _NamedDevice(Struct, array_like=True, gc=False):
    index: int
    device_id: str


class _NamedDevices(Struct):
    specs: list[_NamedDevice]
    region: Region = ONLY_REGION


def build_first_roster(initial_device_count: int, first_roster: bytes | None) -> BitMap:
    return BitMap.deserialize(first_roster) if first_roster else BitMap(range(initial_device_count))


class NodeEntry(Struct, frozen=True, omit_defaults=True):
    """An element of nodes.json."""

    name: str
    config: str
    api_url: str
    mesh_address: str
    device_count: int
    # Empty for the only region of a fleet.
    region: str = ""

    def relocate(self, state_directory: Path) -> "NodeEntry":
        """Return the entry with `config` under the state directory's present location."""
        # Path objects would take 5 s for 400,000 nodes.
        config_path = "/".join([str(state_directory.absolute()), *self.config.split("/")[-2:]])
        return msgspec.structs.replace(self, config=config_path)


def parse_node_number(name: str) -> int:
    return int(name.removeprefix("node-"))


def format_region_file(file_name: str, region_name: str) -> str:
    """Return the name of a region's own copy of a file, such as "registry.north.msgpack"."""
    return (
        file_name.replace(".", f".{format_region_key(region_name)}.") if region_name else file_name
    )


def hash_token(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def decode_file(path: Path, decode: Callable[[bytes], T]) -> T:
    """Read a file that `meshfl init` wrote."""
    try:
        return decode_content(path, path.read_bytes(), decode)
    except OSError as error:
        raise InputError(
            f"cannot read {path}: {error.strerror}; `meshfl init` writes that file"
        ) from None


def decode_content(path: Path, content: bytes, decode: Callable[[bytes], T]) -> T:
    try:
        return decode(content)
    except (msgspec.MsgspecError, ValueError) as error:
        raise InputError(f"{path} is invalid: {error}; correct or restore it") from None


def read_config(path: Path | str) -> NodeConfig:
    config = decode_file(
        Path(path),
        lambda content: msgspec.convert(tomllib.loads(content.decode("utf-8-sig")), NodeConfig),
    )
    try:
        peers = config.peers | config.border_peers
        for address in (config.mesh_listen, config.api_listen, *peers.values()):
            parse_address(address)
    except InputError as error:
        raise InputError(f"{path}: {error}") from None
    return config


def read_fleet_path(config_path: Path | str) -> Path:
    """Return the fleet directory that a node.toml names."""
    return Path(config_path).parent / read_config(config_path).fleet_directory


def write_config(path: Path | str, config: NodeConfig) -> None:
    write_file(Path(path), encode_config(config))


def encode_config(config: NodeConfig) -> bytes:
    values = msgspec.to_builtins(config)
    if not config.border_peers:
        del values["border_peers"]
    return msgspec.toml.encode(values)


def read_provisioning(config_path: Path | str) -> Provisioning:
    path = Path(config_path).with_name(PROVISIONING_FILE)
    return decode_file(path, msgspec.msgpack.Decoder(Provisioning).decode)


def read_provisioning_header(config_path: Path) -> ProvisioningHeader:
    path = config_path.with_name(PROVISIONING_FILE)
    return decode_file(path, msgspec.msgpack.Decoder(ProvisioningHeader).decode)


def read_initial_devices(config_path: Path) -> tuple[Region, list[str]]:
    """Return a node's region and the identifiers of its `specs`, without decoding their links."""
    path = config_path.with_name(PROVISIONING_FILE)
    content = decode_file(path, msgspec.msgpack.Decoder(_NamedDevices).decode)
    return content.region, [spec.device_id for spec in content.specs]


def read_peer_devices(path: Path) -> dict[str, tuple[int, int]]:
    return decode_file(path, msgspec.msgpack.Decoder(dict[str, tuple[int, int]]).decode)


def is_provisioned(state_directory: Path) -> bool:
    return (state_directory / NODE_LIST_FILE).exists()


def read_node_list(state_directory: Path) -> list[NodeEntry]:
    state_directory = state_directory.absolute()
    decoder = msgspec.json.Decoder(list[NodeEntry])
    entries = decode_file(state_directory / NODE_LIST_FILE, decoder.decode)
    return [entry.relocate(state_directory) for entry in entries]


def encode_node_list(entries: list[NodeEntry]) -> bytes:
    return msgspec.json.format(msgspec.json.encode(entries)) + b"\n"


def write_node_list(state_directory: Path, entries: list[NodeEntry]) -> None:
    write_file(state_directory / NODE_LIST_FILE, encode_node_list(entries))
