"""Selects the links on which a surveyed mesh is planned. They connect what all links connect.

The tree with the fewest hops prefers long links, which fail most often. So the links are added in
classes of rising failure probability, each only between the components that the better classes
leave. For example, a device whose links all lose half of their frames keeps one and is a leaf,
while a mesh of such links keeps all. The other links stay provisioned, and serve repairs.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.admin.uplinks import Floats, Integers
from meshfl.readings.components import label_components
from meshfl.readings.link_survey import LinkSurvey

# The failure probability up to which all links are planned alike. A survey of 100 frames cannot
# tell such a link from a perfect one: with no frame lost, 3% is the upper 95% confidence bound.
MAX_RELIABLE_FAILURE = 0.03
# The highest failure probability in each further class.
CLASS_LIMITS = (0.06, 0.12, 0.24, 0.48, 0.96, 1.0)


def select_reliable_links(links: Integers, survey: LinkSurvey, device_count: int) -> Integers:
    """Return the subset of `links` to plan on. `survey` follows `links`."""
    failures = _compute_failure_probabilities(survey)
    is_selected = failures <= MAX_RELIABLE_FAILURE
    components = label_components(device_count, links.compress(is_selected, axis=0))
    candidates = np.flatnonzero(~is_selected)
    for limit in CLASS_LIMITS:
        pairs = components[links.take(candidates, axis=0)].astype(np.int64)
        is_between = pairs[:, 0] != pairs[:, 1]
        candidates, pairs = candidates[is_between], pairs[is_between]
        order = np.flatnonzero(failures[candidates] <= limit)
        order = order[np.argsort(failures[candidates[order]], kind="stable")]
        # A second link between two components would be a shortcut through a poor relay.
        keys = np.sort(pairs[order]) @ [device_count, 1]
        best = order[np.unique(keys, return_index=True)[1]]
        is_selected[candidates[best]] = True
        components = label_components(int(components.max()) + 1, pairs[best])[components]
    return links.compress(is_selected, axis=0)


def _compute_failure_probabilities(survey: LinkSurvey) -> Floats:
    """Return the probability that a frame sent at a random time is lost.

    An empty cell beside a value counts as perfect. A link without any value ranks last in the class
    after the reliable links.
    """
    loss, availability = (np.nan if column is None else column for column in survey)
    is_unmeasured: NDArray[np.bool_] = np.isnan(loss) & np.isnan(availability)
    failures = 1 - (1 - np.fmax(loss, 0)) * np.fmin(availability, 1)
    # Without rounding, a `loss` of 0.03 would exceed a limit of 0.03.
    return np.where(is_unmeasured, CLASS_LIMITS[0], failures.round(9))
