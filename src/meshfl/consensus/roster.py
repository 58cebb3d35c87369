"""Chooses the next epoch's roster. Its size falls only against evidence.

Silence cannot tell a dead device from one that is cut off, so no timeout removes a voter. A voter
leaves when it is revoked, or when it is absent and an admitted device takes its seat. The roster is
thus never smaller than the most devices that were connected at once, less the revoked ones, and no
sequence of cuts gives a minority of those a quorum.
"""

from itertools import chain, islice
from typing import NamedTuple

from pyroaring import AbstractBitMap, BitMap

from meshfl.consensus.quorum import Tally
from meshfl.protocol.records import Epoch

# A changed roster goes to every device. Above about one radio packet, changes wait until they
# affect this share of the roster: about once an hour at 5% churn.
SMALL_ROSTER_BYTES = 1024
BATCH_FRACTION = 1 / 32
# A revoked voter's seat stays vacant for its replacement, which would otherwise evict a second
# voter. If no replacement comes, dead voters end up keeping that many seats. With one vacancy per
# 8 voters, the larger side of a 60/40 cut then still has 53% of the roster.
VOTERS_PER_VACANCY = 8
# Absences are ordered by the epoch of their start. The order only improves the guess of which
# absent voter is dead; beyond this many epochs, recent ones are merged.
MAX_ABSENCE_SET_COUNT = 16


class RosterPlan(NamedTuple):
    roster: AbstractBitMap
    vacancy_count: int
    # All devices that may be members of a cluster: voters, present devices and those that wait
    # for admission.
    devices: AbstractBitMap


class RosterPlanner:
    def __init__(self) -> None:
        # Disjoint sets of absent voters; the longest absent come first.
        self._absences: list[BitMap] = []
        # Confirmed devices that wait for the next batch.
        self._admitted = BitMap()

    def plan_roster(
        self, head: Epoch, tally: Tally, revoked: AbstractBitMap, *, may_wait: bool
    ) -> RosterPlan:
        """Plan the epoch after `head`. With `may_wait`, a large roster changes in batches."""
        roster = BitMap(head.roster) - revoked
        admitted = self._admitted = (self._admitted | tally.confirmed) - roster - revoked
        self._track_absences(roster - tally.present)
        seat_count = len(head.roster) + head.record.vacancy_count
        excess_count = max(0, len(roster) + len(admitted) - seat_count)
        roster -= BitMap(islice(chain.from_iterable(self._absences), excess_count))
        roster |= admitted
        max_vacancy_count = len(roster) // VOTERS_PER_VACANCY + 1
        vacancy_count = max(0, min(seat_count - len(roster), max_vacancy_count))
        is_minor = len(roster ^ head.roster) < BATCH_FRACTION * len(head.roster)
        if not roster or (may_wait and is_minor and len(head.encoded_roster) > SMALL_ROSTER_BYTES):
            roster, vacancy_count = BitMap(head.roster), head.record.vacancy_count
        return RosterPlan(roster, vacancy_count, (roster | admitted | tally.present) - revoked)

    def _track_absences(self, absent: BitMap) -> None:
        absences = [kept for voters in self._absences if (kept := voters & absent)]
        del absences[MAX_ABSENCE_SET_COUNT:]
        self._absences = [*absences, absent.difference(BitMap(), *absences)]
