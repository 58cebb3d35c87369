"""How much of the fleet a listing covers, if each node answers only for its own devices."""

from dataclasses import dataclass

from meshfl.client.node import NodeError
from meshfl.client.status import format_names


@dataclass
class Coverage:
    node_count: int
    # The voters of the newest epoch that a responding node knows, without the revoked ones.
    roster_size: int
    # By node name.
    errors: dict[str, NodeError]
    # Each names regions that could not be asked, and the cause. `roster_size` omits them.
    region_gaps: list[str]
    # The devices of the responding nodes, with or without readings, and the voters among them.
    hosted_count: int = 0
    voter_count: int = 0

    @property
    def missing_count(self) -> int:
        """The number of voters on nodes that were not asked, or that failed."""
        return max(self.roster_size - self.voter_count, 0)

    def describe_gaps(self) -> str | None:
        """Return None if the listing covers the whole fleet."""
        gaps = self.region_gaps.copy()
        if not self.roster_size:
            gaps.append("the fleet's size is unknown to the nodes that responded")
        elif self.missing_count:
            gaps.append(f"{self.missing_count:,} of {self.roster_size:,} devices are missing")
        remedy = "a node forecasts only for its own devices, so pass --state or one --url per node"
        if errors := self.errors:
            causes = format_names([f"{name}: {error.cause}" for name, error in errors.items()])
            gaps.append(
                f"the devices of {len(errors):,} of {self.node_count:,} nodes are missing; {causes}"
            )
            remedy = "start or reconnect these nodes"
        return f"the result is incomplete: {'; '.join(gaps)}; {remedy}" if gaps else None
