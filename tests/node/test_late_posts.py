"""A post that a client or a proxy sends again after a later one."""

import pytest

from tests.node.test_reading_writer import FIRST_TIMESTAMP, ReadingNode, run_async


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
@run_async
async def test_a_late_resend_undoes_no_correction(tmp_path):
    async with ReadingNode(tmp_path / "store") as node:
        for load_kw in 500, 5, 500:
            await node.post_readings(1, [FIRST_TIMESTAMP], [load_kw])
        newest_kw = node.buffer.get_window(1).values[-1]
    assert newest_kw == 5
