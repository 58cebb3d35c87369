"""A client that disconnects during its upload causes no traceback."""

import asyncio
from unittest.mock import Mock

import pytest
from aiohttp import StreamReader

from meshfl.errors import InputError
from meshfl.node.http.requests import _read_chunk


def test_a_connection_that_closed_before_the_read_gives_an_incomplete_body():
    async def read_body():
        loop = asyncio.get_running_loop()
        content = StreamReader(Mock(connected=False), 1024, loop=loop)
        await _read_chunk(Mock(content=content), loop.time() + 1)

    with pytest.raises(InputError, match="incomplete"):
        asyncio.run(read_body())
