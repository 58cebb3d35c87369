"""A region's border links and the addresses of their foreign nodes, after its signed changes."""

from collections.abc import Container, Iterable, Mapping

from meshfl.node.changes import BorderChange
from meshfl.protocol.borders import BorderLink


class BorderState:
    def __init__(self) -> None:
        # Whether each link that a change has named exists.
        self._link_states: dict[BorderLink, bool] = {}
        self._addresses: dict[str, str] = {}
        # Nobody is expected to answer there.
        self.revoked_regions: list[str] = []

    def apply_change(self, change: BorderChange) -> None:
        self._link_states |= dict.fromkeys(change.removed, False) | dict.fromkeys(
            change.added, True
        )
        self._addresses |= change.addresses
        if change.revoked_regions is not None:
            self.revoked_regions = change.revoked_regions

    def list_links(
        self, initial_links: Iterable[BorderLink], devices: Container[int]
    ) -> list[BorderLink]:
        """Return the links of `devices`, given those that `init` provisioned."""
        states = dict.fromkeys(initial_links, True) | self._link_states
        return [
            link for link, is_present in states.items() if is_present and link.device in devices
        ]

    def get_peers(
        self, links: Iterable[BorderLink], configured: Mapping[str, str]
    ) -> dict[str, str]:
        """Return the address of each foreign node of `links`. `configured` is from node.toml."""
        addresses = {**configured, **self._addresses}
        return {link.node: addresses[link.node] for link in links if link.node in addresses}
