"""The likely overloads of a fleet, merged from the listings of its nodes."""

from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from meshfl.client.coverage import Coverage
from meshfl.client.node import NodeClient
from meshfl.client.schema import NodeOverloads, Overload


class OverloadList(Struct, frozen=True):
    """The counts are those of NodeOverloads, summed over the nodes that responded."""

    # The most likely first.
    overloads: list[Overload]
    # The shortest of the nodes' horizons, which differ only while a new one spreads.
    horizon_seconds: int
    rated_count: int
    assessed_count: int
    stale_count: int
    coverage: Coverage


def fetch_overloads(node: NodeClient, min_probability: float) -> NodeOverloads:
    """Release 0.5.0, whose rows lack `onset`, gives an export the peaks of the import."""

    def correct_peaks(overload: Overload) -> Overload:
        if overload.onset is not None or overload.direction != "export":
            return overload
        forecast = node.get_forecast(overload.device_id)
        return replace(
            overload, peak_kw=min(forecast.median_kw), peak_upper_kw=min(forecast.lower_kw)
        )

    listing = node.list_overloads(min_probability)
    return replace(listing, overloads=list(map(correct_peaks, listing.overloads)))


def merge_overloads(parts: Sequence[NodeOverloads], coverage: Coverage) -> OverloadList:
    def get_order(overload: Overload) -> tuple[float, float, str]:
        loading = abs(overload.peak_upper_kw) / overload.rating_kw
        return -overload.overload_probability, -loading, overload.device_id

    return OverloadList(
        sorted((overload for part in parts for overload in part.overloads), key=get_order),
        min(part.horizon_seconds for part in parts),
        sum(part.rated_count for part in parts),
        sum(part.assessed_count for part in parts),
        sum(part.stale_count for part in parts),
        coverage,
    )
