"""The addresses, API ports and failure domains of the nodes that join an existing fleet."""

from collections.abc import Sequence
from itertools import count
from urllib.parse import urlsplit

from meshfl.admin.node_records import has_remote_api
from meshfl.admin.registry import OperatorState
from meshfl.admin.sites import Site, plan_sites
from meshfl.errors import FieldError
from meshfl.node.addresses import parse_address
from meshfl.node.config import NodeEntry


def plan_new_sites(
    state: OperatorState,
    addresses: Sequence[str | None],
    api_port: int | None,
    replaced_entry: NodeEntry | None = None,
) -> list[Site]:
    """A node on the host of an earlier one shares its failure domain."""
    if not addresses:
        return []
    nodes = state.registry.nodes
    others = [record for record in nodes if record.entry != replaced_entry]
    hosts = [address for address in addresses if address is not None]
    if len(hosts) < len(addresses) and (
        hosts or not all(parse_address(r.entry.mesh_address).is_loopback for r in others)
    ):
        message = "give each new node's mesh address (--address), or an existing node (--node)"
        raise FieldError(message, "address", "")
    remote_api = has_remote_api(state.registry)
    sites = plan_sites(None if hosts else len(addresses), hosts or None, api_port, remote_api)
    entries = [r.entry for r in others if r.entry.device_count] + state.list_foreign_entries()
    owners = {entry.mesh_address: entry.name for entry in entries}
    domains = {r.entry.mesh_address.rpartition(":")[0]: r.config.failure_domain for r in others}
    new_domains = count(1 + max(record.config.failure_domain for record in nodes))
    for number, site in enumerate(sites):
        if (address := str(site.mesh_address)) in owners:
            message = f"{address} is the mesh address of {owners[address]}; choose another"
            raise FieldError(message, "address", hosts[number] if hosts else address)
        host = address.rpartition(":")[0] if hosts else address
        sites[number] = site._replace(failure_domain=domains.setdefault(host, next(new_domains)))
    fleet_port = None if api_port else urlsplit((replaced_entry or nodes[0].entry).api_url).port
    return _assign_api_ports(sites, addresses, entries, fleet_port)


def _assign_api_ports(
    sites: list[Site],
    addresses: Sequence[str | None],
    others: list[NodeEntry],
    fleet_port: int | None,
) -> list[Site]:
    """Use `fleet_port` on each remote host on which it is free, and refuse a port of `others`."""
    owners: dict[tuple[str, int | None], str] = {}
    for entry in others:
        host, mesh_port = parse_address(entry.mesh_address)
        url = urlsplit(entry.api_url)
        # Nodes on different loopback addresses can have their APIs on the same one.
        api_host = url.hostname if parse_address(entry.mesh_address).is_loopback else None
        owners[host, mesh_port] = owners[host, url.port] = entry.name
        owners[api_host or host, url.port] = entry.name
    used = {*owners, *(site.mesh_address for site in sites)}
    used.update((site.mesh_address.host, site.api_address.port) for site in sites)
    assigned = []
    for site, address in zip(sites, addresses, strict=True):
        host, port = site.mesh_address.host, site.api_address.port
        # A port that is free on this machine says nothing about another one.
        if fleet_port and not site.mesh_address.is_loopback and (host, fleet_port) not in used:
            port = fleet_port
            used.add((host, port))
        api_host = site.api_address.host if site.mesh_address.is_loopback else host
        for new_host, new_port in (site.mesh_address, (api_host, port)):
            if owner := owners.get((new_host, new_port)):
                message = f"{owner} uses port {new_port} of {new_host}; choose another port"
                raise FieldError(message, "address", address or "")
        assigned.append(site._replace(api_address=site.api_address._replace(port=port)))
    return assigned
