"""Real nodes answer from the private model after a false update, and without a quorum."""

from contextlib import closing

from meshfl.synthetic.generator import generate_fleet
from tests.learning.test_guard import FALSE_MODEL
from tests.support import process_fleet
from tests.support.waiting import wait_until


def generate_long_fleet(*arguments, **options):
    return generate_fleet(*arguments, **options | {"days": 20})


def list_outputs(forecasts):
    return {f.device_id: (f.load_kw, f.median_kw, f.lower_kw, f.upper_kw) for f in forecasts}


def test_the_guard_answers_as_local_and_leaves_serving_unchanged(tmp_path, monkeypatch):
    monkeypatch.setattr(process_fleet, "generate_fleet", generate_long_fleet)
    options = ["--model", FALSE_MODEL]
    with closing(process_fleet.ProcessFleet(tmp_path, 9, 3, init_options=options)) as fleet:
        fleet.start_all()
        guarded = fleet.get_client(0).list_forecasts()
        assert [(f.source, f.serving is not None) for f in guarded] == [("local", True)] * 3
        fleet.wait_for_new_version(0, 1, 2)

        fleet.kill_nodes(0, 1, 2)
        fleet.start_node(0)
        restarted = wait_until(fleet.get_client(0).list_forecasts)
        assert [(f.source, f.serving) for f in restarted] == [("local", None)] * 3
        assert list_outputs(restarted) == list_outputs(guarded)
        fleet.check_histories()
