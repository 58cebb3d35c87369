"""An import gives the exported loads, or names a flag with which it does."""

import pyarrow.parquet as parquet
import pytest

from meshfl.errors import InputError
from tests.readings.exports import run_import
from tests.readings.random_exports import RandomExport


@pytest.mark.parametrize("seed", range(180))
def test_random_exports_give_their_loads(tmp_path, seed):
    export = RandomExport(seed)
    arguments = [*export.write_files(tmp_path), "--time-zone", export.zone.key]
    while True:
        try:
            run_import(*arguments, "--output", tmp_path / "fleet")
            break
        except InputError as error:
            named_flags = [flag for flag in export.flags if flag in str(error)]
            assert named_flags, error
            arguments += export.flags.pop(named_flags[0])
    loads = {}
    for row in parquet.read_table(tmp_path / "fleet/readings.parquet").to_pylist():
        loads.setdefault(row["device_id"], {})[row["timestamp"].timestamp()] = row["load_kw"]
    assert loads.keys() == export.loads.keys()
    for name, expected in export.loads.items():
        assert loads[name] == pytest.approx(expected, abs=1e-4)
