"""Builds and merges the BorderReport of a wave. A fleet without borders sends none."""

from collections import Counter
from collections.abc import Mapping, Sequence

import numpy as np

from meshfl.clustering.adoption import build_adoption_rule
from meshfl.clustering.encoding import IMBALANCE_INDEX, RESOLUTION
from meshfl.groups.catalog import list_missing_groups
from meshfl.groups.wire.reports import MAX_CONTACT_COUNT, BorderContact, BorderReport
from meshfl.protocol.borders import BorderLink
from meshfl.protocol.draws import draw_integer
from meshfl.protocol.records import Epoch

# A history of 5 days or fewer has a greater imbalance, and one of 7 days or more a smaller one.
MAX_MATURE_IMBALANCE = 1 / 3


def build_contact_report(links: Mapping[BorderLink, bool]) -> BorderReport:
    """`links` holds one device's border links, each with whether it is up."""
    ordered = sorted(links.items(), key=lambda item: item[1])
    return BorderReport({link.region: (BorderContact(link.device, up),) for link, up in ordered})


def build_member_report(head: Epoch, cluster_index: int, signature: bytes) -> BorderReport | None:
    if np.frombuffer(signature, np.int8)[1 + IMBALANCE_INDEX] > MAX_MATURE_IMBALANCE * RESOLUTION:
        return BorderReport(young_counts={cluster_index: 1})
    indexes, centroids = list_missing_groups(head.partition, head.record.catalog)
    if not indexes:
        return None
    choice = build_adoption_rule(head.partition, centroids).choose_centroid(signature)
    return None if choice is None else BorderReport(group_counts={indexes[choice]: 1})


def merge_border_reports(parts: Sequence[BorderReport], wave_id: int) -> BorderReport:
    """Each wave keeps another random sample of a border's devices."""
    if len(parts) == 1:
        return parts[0]
    contacts: dict[str, set[BorderContact]] = {}
    group_counts: Counter[int] = Counter()
    young_counts: Counter[int] = Counter()
    for part in parts:
        for region, listed in (part.contacts or {}).items():
            contacts.setdefault(region, set()).update(listed)
        group_counts.update(part.group_counts)
        young_counts.update(part.young_counts)

    def rank_contact(contact: BorderContact) -> tuple[bool, int, int]:
        return not contact.is_up, draw_integer(wave_id, contact.index) % 2**32, contact.index

    samples = {
        region: tuple(sorted(contacts[region], key=rank_contact)[:MAX_CONTACT_COUNT])
        for region in sorted(contacts)
    }
    return BorderReport(samples or None, dict(group_counts) or None, dict(young_counts) or None)
