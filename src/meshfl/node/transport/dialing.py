"""Resolves a peer's address for each dial, and tries every IP address that it has."""

import asyncio
import errno
import os
import socket
from asyncio.staggered import staggered_race
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import Future
from contextlib import ExitStack
from functools import partial
from threading import Thread
from typing import TypeVar

from meshfl.node.addresses import Address, parse_ip_address

T = TypeVar("T")

# The running lookups of this process.
_lookups: dict[Address, Future[list[str]]] = {}


def _query_hosts(address: Address) -> list[str]:
    # getnameinfo keeps the zone of a link-local address.
    flags = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
    results = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)
    return [socket.getnameinfo(result[4], flags)[0] for result in results]


def _start_lookup(address: Address) -> Future[list[str]]:
    """Return the running lookup of `address`. Each address has its own thread.

    In a pool, names that time out would delay the others, and libuv runs only 2 lookups at a time.
    """
    if running := _lookups.get(address):
        return running
    lookup = _lookups[address] = Future()
    # A dial that times out then cannot cancel it for the others.
    lookup.set_running_or_notify_cancel()
    lookup.add_done_callback(lambda _: _lookups.pop(address))

    def run_lookup() -> None:
        try:
            lookup.set_result(_query_hosts(address))
        except (OSError, ValueError) as error:
            lookup.set_exception(error)

    try:
        Thread(target=run_lookup, name="lookup", daemon=True).start()
    except RuntimeError as error:
        lookup.set_exception(socket.gaierror(socket.EAI_AGAIN, str(error)))
    return lookup


class Resolver:
    def __init__(self) -> None:
        self._resolution_counts: Counter[Address] = Counter()

    async def resolve_address(self, address: Address) -> list[Address]:
        """Return the numeric addresses, or raise socket.gaierror.

        Successive calls rotate the list, since an address can answer a dial and still be unusable.
        """
        if parse_ip_address(address.host):
            return [address]
        hosts = await asyncio.wrap_future(_start_lookup(address))
        offset = self._resolution_counts[address] % len(hosts)
        self._resolution_counts[address] += 1
        return [Address(host, address.port) for host in hosts[offset:] + hosts[:offset]]


async def resolves_to_host(address: Address, host: str) -> bool:
    """Return whether `address` now resolves to the IP address `host`, or raise OSError."""
    resolved = await Resolver().resolve_address(address)
    return parse_ip_address(host.removeprefix("::ffff:").partition("%")[0]) in {
        parse_ip_address(entry.host.partition("%")[0]) for entry in resolved
    }


async def connect_socket(address: Address) -> socket.socket:
    """Return a TCP socket that is connected to the numeric `address`, or raise OSError.

    uvloop's own connect drops the zone of a link-local address, and so uses any interface.
    """
    family, kind, _, _, target = socket.getaddrinfo(
        *address, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST
    )[0]
    loop, is_writable = asyncio.get_running_loop(), asyncio.Event()
    with ExitStack() as cleanup:
        connected_socket = cleanup.enter_context(socket.socket(family, kind))
        connected_socket.setblocking(False)
        if (error_number := connected_socket.connect_ex(target)) == errno.EINPROGRESS:
            loop.add_writer(connected_socket.fileno(), is_writable.set)
            try:
                await is_writable.wait()
            finally:
                loop.remove_writer(connected_socket.fileno())
            error_number = connected_socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        if error_number:
            raise OSError(error_number, os.strerror(error_number))
        connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        cleanup.pop_all()
    return connected_socket


async def dial_any_address(
    addresses: Sequence[Address],
    dial_address: Callable[[Address], Awaitable[T]],
    delay_seconds: float,
) -> T:
    """Return the first result of `dial_address`, or raise its error for the last address.

    As in RFC 8305, each attempt starts when the previous one fails or has run for `delay_seconds`.
    """
    attempts = [partial(dial_address, address) for address in addresses]
    result: T
    result, index, errors = await staggered_race(attempts, delay_seconds)
    if index is None:
        assert errors[-1] is not None
        raise errors[-1]
    return result
