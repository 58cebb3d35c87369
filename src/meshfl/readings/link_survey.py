"""The optional survey columns of links.csv."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class LinkSurvey(NamedTuple):
    """Each field is named after its column, and has a value from 0 to 1 per link.

    It is None without the column, and NaN for a link that was not measured.
    """

    # The probability that a full frame is lost while the link is up.
    loss: NDArray[np.float64] | None = None
    # The share of the time that the link is up.
    availability: NDArray[np.float64] | None = None

    @property
    def is_empty(self) -> bool:
        return all(column is None for column in self)


NO_SURVEY = LinkSurvey()
