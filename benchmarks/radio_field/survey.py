"""A link survey before the boot, from a finite number of probe frames."""

import numpy as np

from meshfl.readings.link_survey import LinkSurvey
from meshfl.simulator.channel import draw_link_qualities, find_directed_links

# Full frames, in each direction of each link.
PROBES_PER_MINUTE = 4


def survey_links(fleet, placement, radio, seed, minutes):
    """Return what probes measure on the links that a simulation with `seed` draws.

    A link counts as down in a minute in which no probe arrives. Its loss is that of the worse
    direction in the other minutes. Probes are independent of each other and of the simulated run.
    """
    links = find_directed_links(placement, fleet.links)
    losses, outage_shares = np.zeros(links.shape), np.zeros(len(fleet.links))
    if qualities := draw_link_qualities(fleet, placement, radio, seed):
        losses, outage_shares = qualities.losses[links], qualities.outage_shares[links[0]]
    successes = (1 - losses) * (1 - radio.frame_loss)
    random = np.random.default_rng([seed, 2])
    received_counts, up_minutes = np.zeros(links.shape), np.zeros(len(fleet.links))
    for _ in range(minutes):
        is_up = random.random(len(up_minutes)) >= outage_shares
        counts = random.binomial(PROBES_PER_MINUTE, successes * is_up)
        received_counts += counts
        up_minutes += counts.any(axis=0)
    sent_counts = PROBES_PER_MINUTE * np.maximum(up_minutes, 1)
    return LinkSurvey(1 - received_counts.min(axis=0) / sent_counts, up_minutes / minutes)
