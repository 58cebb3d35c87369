from unittest.mock import Mock

import pytest

from meshfl.mesh.repair import Repair
from meshfl.mesh.waves import Waves
from meshfl.protocol.mesh_messages import PathReply


@pytest.mark.parametrize(("has_field_links", "expected_count"), [(False, 3), (True, 20)])
def test_round_trips_of_an_orphan_whose_neighbors_all_refuse(has_field_links, expected_count):
    port = Mock(has_field_links=has_field_links)
    waves = Waves(port, hop_seconds=0.02)
    waves.level = 5.0
    repair = Repair(port, waves, tree_id=1, on_finished=Mock())
    repair.search_parent(list(range(20)))
    asked, round_trip_count = [], 0
    while requests := [call.args for call in port.send.call_args_list[len(asked) :]]:
        round_trip_count += 1
        for candidate, request in requests:
            asked.append(candidate)
            repair.handle_reply(candidate, PathReply(1, request.level_limit, 6.0, True))
    assert asked == list(range(20))
    assert round_trip_count == expected_count
