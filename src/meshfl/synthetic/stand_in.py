"""Generated readings for a fleet directory that describes only a topology."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from meshfl.readings.fleet import Fleet, open_fleet
from meshfl.readings.series import DEFAULT_STEP_SECONDS
from meshfl.readings.sources import FileSource, write_metadata
from meshfl.synthetic.recipe import RECIPE_FORMAT_VERSION, RECIPE_TABLE_NAME, TIME_ZONE, Recipe
from meshfl.synthetic.scenarios import get_scenario

SCENARIO = "uniform"


def has_reading_source(fleet: Fleet) -> bool:
    return fleet.metadata.recipe is not None or bool(FileSource(fleet.path).list_paths())


@contextmanager
def open_stand_in_fleet(fleet: Fleet, seed: int) -> Iterator[Fleet]:
    """Yield a temporary fleet with the devices and links of `fleet`, and one kind of load."""
    days = get_scenario(SCENARIO).days
    recipe = Recipe(RECIPE_FORMAT_VERSION, SCENARIO, seed, days, covers_any_id=True)
    with TemporaryDirectory(prefix="meshfl-") as parent:
        directory = Path(parent, fleet.path.resolve().name)
        directory.mkdir(exist_ok=True)
        for name in ("devices.csv", "links.csv"):
            shutil.copyfile(fleet.path / name, directory / name)
        write_metadata(directory, DEFAULT_STEP_SECONDS, TIME_ZONE, recipe)
        np.save(directory / RECIPE_TABLE_NAME, np.zeros((1, 3), np.uint8))
        yield open_fleet(directory)
