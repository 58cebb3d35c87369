"""Links of unequal quality, from a profile and from links.csv."""

import numpy as np
import pytest

from meshfl.admin.placement import plan_placement
from meshfl.errors import InputError
from meshfl.readings.fleet import open_fleet
from meshfl.readings.topology import read_links, write_topology
from meshfl.simulator.channel import Channel, draw_link_qualities, is_link_down
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation

IMPERFECT = LINK_PROFILES["wisun-150-imperfect"]


def write_links(directory, rows, header="source,target,loss"):
    (directory / "devices.csv").write_text("device_id\na\nb\nc\nd\n")
    (directory / "links.csv").write_text("\n".join([header, *rows, ""]))
    return open_fleet(directory)


def test_the_imperfect_profile_has_dead_poor_and_flapping_links():
    qualities = plan_light_fleet(
        LightFleet(2000, 5), SimulationOptions(1, IMPERFECT)
    ).link_qualities
    shares = np.histogram(qualities.losses, [0, 0.1, 0.9, 1])[0] / len(qualities.losses)
    assert shares == pytest.approx([0.76, 0.18, 0.06], abs=0.03)
    assert (qualities.outage_shares > 0).mean() == pytest.approx(0.18, abs=0.02)


def test_an_outage_takes_both_directions_for_whole_minutes():
    forward, reverse = (
        np.array([is_link_down(*link, 1, 0.15, time) for time in range(0, 300_000, 10)])
        for link in ((3, 7), (7, 3))
    )
    assert (forward == reverse).all()
    assert forward.mean() == pytest.approx(0.15, abs=0.02)
    assert not (np.diff(np.flatnonzero(np.diff(forward))) % 6).any()
    assert forward[6:][forward[:-6]].mean() == pytest.approx(0.15, abs=0.04)


def test_the_losses_of_links_csv_apply_to_both_directions_and_to_successors(tmp_path):
    fleet = write_links(tmp_path, ["a,b,0.1", "b,a,0.3", "c,b,1", "c,d,", "d,d,1"])
    placement, radio = plan_placement(fleet, range(2)), LINK_PROFILES["wisun-150"].radio
    qualities = draw_link_qualities(fleet, placement, radio, 0, fleet.link_survey)
    channel = Channel(placement, qualities, 0)
    a, b, c, d = map(placement.device_ids.index, "abcd")
    channel.add_successor(4, a)
    channel.add_successor(5, 4)
    losses = [channel.get_loss(*link, 1.0) for link in ((a, b), (b, a), (5, b), (b, c), (c, d))]
    assert losses == pytest.approx([0.3, 0.3, 0.3, 1, 0])
    assert 0 < channel.get_loss(a, b, 0.1) < 0.3


def test_the_availability_of_links_csv_replaces_the_drawn_outages(tmp_path):
    fleet = write_links(tmp_path, ["a,b,0.6", "c,b,1", "c,d,"], "source,target,availability")
    placement, radio = plan_placement(fleet, range(2)), LINK_PROFILES["wisun-150-flapping"].radio
    channel = Channel(
        placement, draw_link_qualities(fleet, placement, radio, 0, fleet.link_survey), 0
    )
    a, b, c, d = map(placement.device_ids.index, "abcd")
    losses = []
    for time in range(0, 120_000, 60):
        channel.time = time
        losses.append([channel.get_loss(*link, 1.0) for link in ((a, b), (b, a), (b, c), (c, d))])
    assert np.mean(losses, axis=0) == pytest.approx([0.4, 0.4, 0, 0.1], abs=0.03)


def test_written_links_keep_their_losses(tmp_path):
    fleet = write_links(tmp_path, ["a,b,0.25", "b,c,"])
    write_topology(tmp_path, fleet.device_ids, None, fleet.links, fleet.link_survey)
    survey = read_links(tmp_path / "links.csv", list("abcd")).survey
    np.testing.assert_equal(survey.loss, [0.25, np.nan])


@pytest.mark.parametrize("loss", ["5", "-0.1", "5%", "high", "inf"])
def test_an_invalid_loss_is_refused_with_its_line(tmp_path, loss):
    fleet = write_links(tmp_path, ["a,b,0", f"b,c,{loss}"])
    with pytest.raises(InputError, match=f"line 3.*{loss}"):
        read_links(tmp_path / "links.csv", fleet.device_ids)


def test_a_run_on_imperfect_links_is_the_same_for_any_worker_count():
    histories = []
    for worker_count in (1, 2):
        options = SimulationOptions(3, IMPERFECT, worker_count=worker_count)
        with Simulation(plan_light_fleet(LightFleet(40, 4), options)) as simulation:
            simulation.run_for(60)
        histories.append(simulation.entries)
    assert histories[0] == histories[1]
