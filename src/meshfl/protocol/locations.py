"""A location is one integer that identifies a node together with its failure domain.

Lists of locations prefer distinct domains, and then distinct nodes. The location of a node that has
the number of its domain, as a field device does, is that number, which keeps its replies short.
"""

from collections.abc import Iterable
from functools import lru_cache

from meshfl.protocol.wire import MAX_DOMAIN_COUNT

_DOMAIN_MODULUS = 1 << 32

# A version on this many nodes survives the replacement of any one disk.
SAFE_NODE_COUNT = 2


def build_location(failure_domain: int, node_number: int) -> int:
    domain = failure_domain % _DOMAIN_MODULUS
    return (node_number ^ domain) * _DOMAIN_MODULUS + domain


def list_domains(locations: Iterable[int]) -> set[int]:
    return {location % _DOMAIN_MODULUS for location in locations}


def has_other_domain(locations: Iterable[int], failure_domain: int) -> bool:
    return bool(list_domains(locations) - {failure_domain % _DOMAIN_MODULUS})


def select_locations(locations: Iterable[int], max_count: int) -> tuple[int, ...]:
    """Return the first location of each domain, and then the other nodes, up to `max_count`."""
    distinct = dict.fromkeys(locations)
    by_domain: dict[int, int] = {}
    for location in distinct:
        by_domain.setdefault(location % _DOMAIN_MODULUS, location)
    return tuple(dict.fromkeys((*by_domain.values(), *distinct)))[:max_count]


@lru_cache(maxsize=4096)
def merge_locations(first: tuple[int, ...], second: tuple[int, ...]) -> tuple[int, ...]:
    return select_locations(first + second, MAX_DOMAIN_COUNT)
