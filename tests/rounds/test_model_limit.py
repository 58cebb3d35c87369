from types import SimpleNamespace

from meshfl.protocol.records import open_model
from meshfl.rounds.model_sets import MAX_MODEL_COUNT
from meshfl.rounds.models import ModelCache


def test_a_full_cache_keeps_witnessed_models():
    witnessed = open_model(b"witnessed")
    cache = ModelCache(None, SimpleNamespace(children={}), frozenset({witnessed}))
    for number in range(2 * MAX_MODEL_COUNT):
        cache.add_model(b"%d" % number)
    assert len(cache.models) == MAX_MODEL_COUNT
    assert cache.get_model(witnessed.hash) == b"witnessed"
