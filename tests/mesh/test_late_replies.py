from unittest.mock import Mock

import pytest

from meshfl.mesh.waves import Waves
from meshfl.protocol.mesh_messages import Reply

PARENT, CHILD, WAVE_ID = 1, 2, 7


@pytest.mark.parametrize(
    ("device_count", "late_count", "is_reopened"),
    [(1000, 1, True), (100_000, 1, False), (100_000, 1000, True)],
)
def test_a_large_relay_on_stream_links_reopens_only_for_a_large_late_subtree(
    device_count, late_count, is_reopened
):
    port = Mock(has_field_links=False)
    waves = Waves(port, 0.002)
    waves.position.enter_tree(5, PARENT, 1.0)
    waves.wave_id = WAVE_ID
    waves.children[CHILD] = Reply(WAVE_ID, True, device_count, 9, 0, ())
    waves.handle_reply(CHILD, Reply(WAVE_ID, False, device_count, 9, 0, (), None, late_count))
    assert waves.is_open == is_reopened
    sent_counts = [call.args[1].late_count for call in port.send.call_args_list]
    assert sent_counts == [late_count] * is_reopened
