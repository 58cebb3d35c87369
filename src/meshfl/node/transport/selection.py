"""Creates the transport that node.toml names."""

import socket

from meshfl.errors import InputError
from meshfl.node.addresses import open_listener, parse_address
from meshfl.node.change_log import ChangeLog
from meshfl.node.config import (
    PEER_DEVICES_FILE,
    NodeConfig,
    ProvisioningHeader,
    TransportName,
    read_peer_devices,
)
from meshfl.node.credentials import Credentials
from meshfl.node.transport.base import LinkListener, Transport
from meshfl.node.transport.stream import StreamTransport


def open_mesh_listener(config: NodeConfig) -> socket.socket:
    kind = socket.SOCK_DGRAM if config.transport is TransportName.DTLS else socket.SOCK_STREAM
    return open_listener(parse_address(config.mesh_listen), kind)


def create_transport(
    config: NodeConfig,
    provisioning: ProvisioningHeader,
    credentials: Credentials,
    changes: ChangeLog,
    listener: LinkListener,
) -> Transport:
    peer_devices, path = provisioning.peer_devices, credentials.directory / PEER_DEVICES_FILE
    if peer_devices is None and path.exists():
        peer_devices = read_peer_devices(path)
    changes.provisioned_devices, changes.foreign_nodes = peer_devices or {}, config.border_peers
    if config.transport is TransportName.STREAM:
        return StreamTransport(config, credentials, changes, listener)
    if peer_devices is None:
        raise InputError(
            f'transport = "{config.transport}" needs {path} in a node directory of release '
            "0.1.0; run `meshfl upgrade`, which creates that file"
        )
    # Imported here because pyOpenSSL takes 11 MB.
    from meshfl.node.transport.field import FieldTransport

    return FieldTransport(config, credentials, changes, listener, peer_devices)
