"""Two regions with the real model, of which the first may be young."""

import pytest

from benchmarks.clustering.region_groups import write_young_fleet
from benchmarks.forecasting.forecast_accuracy import TRAIN_FRACTION
from meshfl.admin.region_division import divide_mesh
from meshfl.groups.neighbor_models import NeighborModels
from meshfl.groups.wire.messages import ModelOffer
from meshfl.learning.codec import encode_model
from meshfl.learning.registry import load_model
from meshfl.protocol.history import Save
from meshfl.protocol.records import compute_hash
from meshfl.protocol.settings import FleetSettings
from meshfl.rounds import candidates, selection
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from meshfl.synthetic.generator import generate_fleet
from tests.support.simulated_fleet import check_promises

REGION_SIZE = 8
ROUND_COUNT = 6


@pytest.fixture(scope="module")
def mature_fleet(tmp_path_factory):
    directory = tmp_path_factory.mktemp("mature") / "fleet"
    return generate_fleet(directory, 2 * REGION_SIZE, days=21, scenario="uniform")


@pytest.fixture(scope="module")
def young_fleet(mature_fleet, tmp_path_factory):
    rows = divide_mesh(mature_fleet, REGION_SIZE).regions[0].fleet_rows
    return write_young_fleet(mature_fleet, rows, 3, tmp_path_factory.mktemp("young") / "fleet")


@pytest.fixture
def proposed_hashes(monkeypatch):
    """The hashes of all candidates that hold a neighbor's model."""
    hashes, add_candidates = set(), candidates._add_neighbor_candidates

    def record_candidates(candidate_set, *arguments):
        own_count = len(candidate_set.candidates)
        add_candidates(candidate_set, *arguments)
        hashes.update(compute_hash(model).hex() for model in candidate_set.candidates[own_count:])

    monkeypatch.setattr(candidates, "_add_neighbor_candidates", record_candidates)
    return hashes


def simulate_chains(fleet, **options):
    """Return the model hashes of the two regions' versions. No epoch of theirs may lack one."""
    settings = FleetSettings(fleet_id="test", train_fraction=TRAIN_FRACTION, **options)
    division = divide_mesh(fleet, REGION_SIZE)
    with FleetSimulation(fleet, settings, SimulationOptions(), division=division) as simulation:
        simulation.run_rounds(ROUND_COUNT)
    check_promises(simulation)
    assert not any(outcome.device_error_count for outcome in simulation.outcomes.values())
    saves = [entry.event for entry in simulation.entries if isinstance(entry.event, Save)]
    assert all(save.version == save.round + 1 for save in saves)
    return [[s.model_hash for s in saves if s.cluster_id == name] for name in ("r1-c1", "r2-c1")]


def test_a_young_cluster_commits_a_mature_neighbors_model_or_their_mean(
    young_fleet, proposed_hashes
):
    young_hashes, mature_hashes = simulate_chains(young_fleet, averaging_interval_rounds=0)
    assert proposed_hashes.intersection(young_hashes)
    assert proposed_hashes.intersection(mature_hashes)


def test_a_young_cluster_keeps_a_neighbors_model_that_is_within_the_limit(monkeypatch, young_fleet):
    monkeypatch.setattr(selection, "MAX_LOSS_RATIO", 100.0)
    young_hashes, mature_hashes = simulate_chains(young_fleet, averaging_interval_rounds=0)
    assert young_hashes[0] not in mature_hashes and set(young_hashes[-2:]) <= set(mature_hashes)


@pytest.mark.parametrize("interval_rounds", [0, 2])
def test_mature_clusters_commit_their_mean_unless_averaging_is_off(
    mature_fleet, proposed_hashes, interval_rounds
):
    chains = simulate_chains(mature_fleet, averaging_interval_rounds=interval_rounds)
    assert [not proposed_hashes.isdisjoint(chain) for chain in chains] == [
        bool(interval_rounds)
    ] * 2


def build_model(horizon=4, offset=0.0):
    parameters = load_model(FleetSettings(fleet_id="", horizon=horizon)).create_parameters()
    return encode_model(
        {k: v + offset if v.dtype.kind == "f" else v for k, v in parameters.items()}
    )


@pytest.mark.parametrize(
    ("build_offer", "is_validated"),
    [
        (lambda: b"no model", False),
        (lambda: build_model()[:-1], False),
        (lambda: build_model(horizon=8), False),
        (lambda: build_model(offset=float("nan")), False),
        (lambda: build_model(offset=0.5), True),
        (lambda: build_model(offset=6e4), True),
    ],
    ids=["text", "truncated", "other-horizon", "not-finite", "biased", "huge"],
)
def test_a_malformed_or_harmful_model_is_not_committed_and_costs_no_round(
    monkeypatch, young_fleet, proposed_hashes, build_offer, is_validated
):
    model = build_offer()
    monkeypatch.setattr(
        NeighborModels,
        "answer_query",
        lambda _, __, query, ___: ModelOffer(query.cluster.group_id, model),
    )
    chains = simulate_chains(young_fleet, averaging_interval_rounds=1)
    assert bool(proposed_hashes) == is_validated
    assert proposed_hashes.isdisjoint(chains[0] + chains[1])
