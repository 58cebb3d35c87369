"""An error in a worker process reaches the caller of a process pool."""

import pickle

import pytest

from meshfl.admin.publishing import ChangeConflictError
from meshfl.client.node import NodeError, NodeOverloadError
from meshfl.errors import FieldError
from meshfl.readings.file_errors import ContentError


@pytest.mark.parametrize(
    "error",
    [
        NodeError("http://127.0.0.1:1", "no such device", 404),
        NodeOverloadError("http://127.0.0.1:1", "overloaded", 1.0),
        FieldError("unknown device", "device_id", "a"),
        ChangeConflictError("two changes"),
        ContentError("a.csv", "'x'", "is not a number"),
    ],
    ids=lambda error: type(error).__name__,
)
def test_an_error_survives_pickling(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
