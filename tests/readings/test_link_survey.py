import numpy as np
import pyarrow as pa
import pytest
from pyarrow import parquet

from meshfl.errors import InputError
from meshfl.readings.fleet import open_fleet
from meshfl.readings.topology import read_links
from meshfl.synthetic.generator import generate_fleet
from tests.support.commands import run_command

DEVICE_IDS = list("1235")
HEADER = "source,target,loss,availability\n"
EXPECTED = ([0.25, np.nan], [0.5, 1])


def read_survey(directory, text):
    (directory / "links.csv").write_bytes(text.encode())
    return tuple(read_links(directory / "links.csv", DEVICE_IDS).survey)


@pytest.mark.parametrize(
    "text",
    [
        HEADER + "1,2,0.25,0.5\n2,3,,1\n",
        HEADER + "3,2,N/A,1\n\n,,,\n3,3,1,0\n2,1, .25 ,5E-1",
        HEADER + "1,2,0.25,0.9\n2,1,0.1,0.5\n1,2,,\n2,3,,1\n2,3,,\n",
        "\ufeffSurvey\r\nAvailability;Source;Target;Loss\r\n0,5;1;2;0,25\r\n1;2;3;\r\n",
    ],
)
def test_saved_variants_give_the_same_survey(tmp_path, text):
    np.testing.assert_equal(read_survey(tmp_path, text), EXPECTED)


def test_a_survey_without_links_is_empty(tmp_path):
    np.testing.assert_equal(read_survey(tmp_path, HEADER), ([], []))


@pytest.mark.parametrize("value", ["5", "-0.1", "99%", '"0,5"', "up", "inf"])
@pytest.mark.parametrize("cells", ["{},1", "0,{}"])
def test_an_invalid_value_is_refused_with_its_own_line(tmp_path, cells, value):
    text = f"{HEADER}1,5,0,1\n\n,,,\n2,3,{cells.format(value)}\n"
    with pytest.raises(InputError, match=r"line 5: .* is not a number from 0 to 1"):
        read_survey(tmp_path, text)


def test_an_unquoted_decimal_comma_is_refused_with_its_line(tmp_path):
    with pytest.raises(InputError, match="line 3"):
        read_survey(tmp_path, HEADER + "1,2,0,1\n2,3,0,25,0,5\n")


def test_a_column_in_percent_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"'Loss \(%\)' is ambiguous"):
        read_survey(tmp_path, "source,target,Loss (%)\n1,2,0.5\n")


def test_parquet_is_read_and_its_invalid_row_is_named(tmp_path):
    path = tmp_path / "links.parquet"
    columns = {"source": [1, 3], "target": [2, 2], "loss": pa.array([0.25, None], pa.float32())}
    parquet.write_table(pa.table({**columns, "availability": [0.5, 1]}), path)
    np.testing.assert_equal(tuple(read_links(path, DEVICE_IDS).survey), EXPECTED)
    parquet.write_table(pa.table({**columns, "availability": [1, 99]}), path)
    with pytest.raises(InputError, match="row 2: '99'"):
        read_links(path, DEVICE_IDS)


def test_import_keeps_the_survey(tmp_path):
    source = generate_fleet(tmp_path / "source", 3, days=3, write_readings=True)
    a, b, c = sorted(source.device_ids)
    (tmp_path / "links.csv").write_text(f"{HEADER}{a},{b},0.25,0.5\n{b},{c},,1\n")
    flags = "--links", tmp_path / "links.csv", "--output", tmp_path / "fleet"
    run_command("import", source.path / "readings.parquet", *flags)
    np.testing.assert_equal(tuple(open_fleet(tmp_path / "fleet").link_survey), EXPECTED)
