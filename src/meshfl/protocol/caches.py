"""Caches of pure functions, which a small node clears between its rounds."""

from collections.abc import Callable
from functools import lru_cache
from typing import Any, TypeVar, cast

_Function = TypeVar("_Function", bound=Callable[..., Any])


class CacheGroup:
    def __init__(self) -> None:
        self._clearers: list[Callable[[], None]] = []

    def cache_results(self, maxsize: int) -> Callable[[_Function], _Function]:
        """Like functools.lru_cache."""

        def add_cache(function: _Function) -> _Function:
            cached_function = lru_cache(maxsize)(function)
            self._clearers.append(cached_function.cache_clear)
            return cast(_Function, cached_function)

        return add_cache

    def clear(self) -> None:
        for clear_cache in self._clearers:
            clear_cache()


# Results that the devices of a process share in a round. They keep past epochs and models alive.
ROUND_CACHES = CacheGroup()
