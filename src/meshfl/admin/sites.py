"""Chooses each node's addresses and failure domain."""

from collections import Counter
from collections.abc import Sequence
from ipaddress import IPv6Address
from pathlib import Path
from typing import NamedTuple

from meshfl.errors import FieldError, InputError
from meshfl.node.addresses import (
    LOOPBACK_HOST,
    Address,
    allocate_ports,
    parse_address,
    parse_ip_address,
)


class Site(NamedTuple):
    """Where a node runs."""

    mesh_address: Address
    api_address: Address
    failure_domain: int

    @property
    def api_url(self) -> str:
        return f"{'http' if self.api_address.is_loopback else 'https'}://{self.api_address}"


def parse_hosts(text: str) -> list[str]:
    """Split the value of --hosts: a comma-separated list, or @FILE with one address per line."""
    if text.startswith("@"):
        try:
            lines = Path(text[1:]).read_text(encoding="utf-8-sig").splitlines()
        except (OSError, UnicodeDecodeError) as error:
            raise InputError(f"cannot read the --hosts file: {error}") from None
        text = " ".join(line.partition("#")[0] for line in lines)
    return text.replace(",", " ").split()


def _parse_mesh_address(text: str) -> Address:
    try:
        address = parse_address(text)
    except InputError as error:
        raise FieldError(str(error), "address", text) from None
    # Parsing every address a second time would take 3 s for 400,000 nodes.
    ip_address = parse_ip_address(address.host) if address.host.startswith("fe") else None
    if isinstance(ip_address, IPv6Address) and ip_address.is_link_local and not ip_address.scope_id:
        raise FieldError(
            f"the link-local address {text} needs the name of the interface through which its "
            f"neighbors reach it, as in [{address.host}%wpan0]:{address.port}",
            "address",
            text,
        )
    return address


def plan_sites(
    node_count: int | None,
    hosts: Sequence[str] | None,
    api_port: int | None = None,
    remote_api: bool = False,
) -> list[Site]:
    """Choose addresses. The nodes of one host share a failure domain and differ in API port."""
    if hosts and node_count is None:
        addresses = [_parse_mesh_address(host) for host in hosts]
        domain_keys: Sequence[object] = [address.host for address in addresses]
    elif hosts is None and node_count is not None and node_count > 0:
        addresses = [Address(LOOPBACK_HOST, port) for port in allocate_ports(node_count)]
        domain_keys = addresses
    else:
        raise InputError("give either --nodes N with N of at least 1, or --hosts HOST:PORT,...")
    domains = {key: domain for domain, key in enumerate(dict.fromkeys(domain_keys))}
    machines = [LOOPBACK_HOST if address.is_loopback else address.host for address in addresses]
    port_count = max(Counter(machines).values())
    if api_port is None:
        api_ports = allocate_ports(port_count, {address.port for address in addresses})
    else:
        api_ports = list(range(api_port, api_port + port_count))
    parse_address(str(Address(LOOPBACK_HOST, api_ports[-1])))
    free_ports = {machine: iter(api_ports) for machine in machines}
    sites = []
    for address, machine, key in zip(addresses, machines, domain_keys, strict=True):
        api_host = address.host if remote_api else LOOPBACK_HOST
        api_address = Address(api_host, next(free_ports[machine]))
        sites.append(Site(address, api_address, domains[key]))
    listeners = addresses + [Address(s.mesh_address.host, s.api_address.port) for s in sites]
    address, use_count = Counter(listeners).most_common(1)[0]
    if use_count > 1:
        message = f"{address} would be used twice; change an address or --api-port"
        spellings = dict(zip(addresses, hosts or (), strict=False))
        raise FieldError(message, "address", spellings.get(address, str(address)))
    return sites
