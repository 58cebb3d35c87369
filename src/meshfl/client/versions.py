"""Finds a fleet's saved versions through any of its nodes, and says what the result may lack.

If the queried nodes are not the whole fleet, one of them also asks the witnesses over the mesh.
A cluster's rounds are consecutive up to its head, so a version that nobody reported leaves a gap.
"""

import threading
from collections.abc import Iterable, Iterator
from contextlib import suppress
from copy import copy
from itertools import count
from typing import NamedTuple

from meshfl.archive.wire.messages import MAX_LISTED_COUNT, QUERY_TIMEOUT_SECONDS
from meshfl.client.fleet import FleetClient, Summaries, sort_by_epoch
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.regions import describe_regions
from meshfl.client.schema import ClusterInfo, NodeSummary, SavedVersion
from meshfl.client.status import count_voters, format_names
from meshfl.protocol.levels import FIRST_LEVEL
from meshfl.protocol.records import Version, get_cluster_number
from meshfl.protocol.regions import find_cluster_region
from meshfl.protocol.status import CURRENT_STATES, is_cluster_pause

# The first page of a search has this many versions of each cluster.
NEWEST_PAGE_SIZE = 4
# Nodes that search the mesh in turn. Each search can take QUERY_TIMEOUT_SECONDS.
MAX_GATEWAY_COUNT = 3
# Models that one catalog fetches over the mesh at a time: half of a node's limit.
MAX_MESH_FETCH_COUNT = 2


class VersionSelection(NamedTuple):
    cluster_id: str | None = None
    version: int | None = None
    # Only each cluster's newest committed version.
    newest_only: bool = False

    def select_versions(self, versions: Iterable[SavedVersion]) -> list[SavedVersion]:
        """Return the matches once each, by cluster and version."""
        matches = {
            (saved.cluster_id, 0 if self.newest_only else saved.version): saved
            for saved in sorted(versions, key=lambda saved: (saved.version, len(saved.witnesses)))
            if self.cluster_id in (None, saved.cluster_id) and self.version in (None, saved.version)
        }
        return [matches[key] for key in sorted(matches)]

    def describe_gaps(
        self, found: Iterable[SavedVersion], heads: Iterable[ClusterInfo | SavedVersion | Version]
    ) -> list[str]:
        """Describe the rounds up to each cluster's head that may match, and that `found` lacks."""
        found, gaps = list(found), []
        for head in heads:
            chain = [saved for saved in found if saved.cluster_id == head.cluster_id]
            rounds = range(1, head.round + 1)
            if self.version is not None:
                rounds = _list_candidate_rounds(self.version, [*chain, head], head.round)
            elif self.newest_only and (newest := self.select_versions(chain)):
                rounds = rounds[newest[0].round :] if newest[0].version < head.version else range(0)
            missing = set(rounds).difference(saved.round for saved in chain)
            if missing and self.may_match(head.cluster_id, found):
                gaps.append(
                    f"{len(missing):,} of the {head.round:,} rounds of {head.cluster_id} were not "
                    f"found, up to round {max(missing)}"
                )
        return gaps

    def describe_missing_ends(
        self, found: list[SavedVersion], final_rounds: dict[str, int]
    ) -> dict[str, str]:
        """Return a message for each selected former cluster whose last round `found` lacks."""
        found_rounds = {(saved.cluster_id, saved.round) for saved in found}
        passed_ids = {
            saved.cluster_id
            for saved in found
            if self.version is not None and saved.version > self.version
        }
        return {
            cluster_id: f"round {last_round}, the last of {cluster_id}, was not found"
            for cluster_id, last_round in sorted(final_rounds.items() - found_rounds)
            if self.may_match(cluster_id, found) and cluster_id not in passed_ids
        }

    def may_match(self, cluster_id: str, found: list[SavedVersion]) -> bool:
        """Return whether `cluster_id` is selected, and may have a match that `found` lacks."""
        matches = [] if self.version is None else self.select_versions(found)
        # All clusters of one epoch have the same prefix.
        return self.cluster_id in (None, cluster_id) and all(
            saved.cluster_id != cluster_id
            and _get_prefix(saved.cluster_id) == _get_prefix(cluster_id)
            for saved in matches
        )


def _get_prefix(cluster_id: str) -> str:
    return cluster_id.removesuffix(get_cluster_number(cluster_id))


def _list_candidate_rounds(
    version: int, chain: list[ClusterInfo | SavedVersion | Version], last_round: int
) -> range:
    """Return the rounds that can have `version`, since versions rise with the rounds of `chain`."""
    lower_round = max((item.round for item in chain if item.version < version), default=0)
    higher_rounds = (item.round for item in chain if item.version > version)
    return range(lower_round + 1, min(higher_rounds, default=last_round + 1))


class VersionListing(NamedTuple):
    versions: list[SavedVersion]
    # Each says why `versions` may lack a match.
    gaps: list[str]
    warnings: list[str]


def _has_current_device(summary: NodeSummary) -> bool:
    return any(
        group.state in CURRENT_STATES or is_cluster_pause(group.reason, group.cluster_id)
        for group in summary.groups
    )


class VersionCatalog:
    """The versions of all regions. A region that cannot be searched leaves a gap."""

    def __init__(self, client: FleetClient, cluster_id: str | None = None) -> None:
        """Raise an error if no node responds. With `cluster_id`, only its region is needed."""
        groups = client.group_by_region()
        if cluster_id and (name := find_cluster_region(cluster_id, groups)):
            groups = {name: groups[name]}
        self._catalogs, self._loop = client.map_regions(lambda _, s: RegionCatalog(s), groups)

    def find_versions(self, selection: VersionSelection) -> VersionListing:
        listings = self._loop.map_regions(
            lambda name: self._catalogs[name].find_versions(selection), is_concurrent=True
        )
        joined = VersionListing([], self._loop.describe_errors(), [])
        for name, (versions, gaps, warnings) in listings.items():
            label = name and f"{describe_regions([name])}: "
            joined.versions.extend(versions)
            joined.gaps.extend(label + gap for gap in gaps)
            joined.warnings.extend(label + warning for warning in warnings)
        return joined

    def get_model(self, saved: SavedVersion) -> bytes:
        """Thread-safe."""
        name = find_cluster_region(saved.cluster_id, self._catalogs)
        return self._catalogs[name or ""].get_model(saved)


class RegionCatalog:
    def __init__(self, summaries: Summaries) -> None:
        self._node_count = len(summaries)
        self._nodes = sort_by_epoch(summaries)
        self._errors = {n: error for n, error in summaries.items() if isinstance(error, NodeError)}
        responses = [s for s in summaries.values() if isinstance(s, NodeSummary)]
        self._voter_count = sum(map(count_voters, responses))
        self._fleet = self._list_responding_nodes()[0].get_fleet()
        # By model hash, a node that listed it.
        self._holders: dict[str, NodeClient] = {}
        self._mesh_fetch_slots = threading.Semaphore(MAX_MESH_FETCH_COUNT)

    def find_versions(self, selection: VersionSelection) -> VersionListing:
        found, warnings = self._query_nodes(selection), []
        # A version is committed before it is saved, and its cluster may end in between.
        if self._is_whole_fleet() and self._fleet.has_former_clusters:
            found += self._query_nodes(selection, include_unsaved=True)
        if self._is_whole_fleet() and (
            self._describe_gaps(selection, found)
            or selection.describe_missing_ends(found, self._fleet.final_rounds)
        ):
            found += self._query_nodes(selection, include_unsaved=True, needs_context=True)
        is_whole_fleet = self._is_whole_fleet()
        if self._errors:
            causes = format_names([f"{n.name}: {error.cause}" for n, error in self._errors.items()])
            warnings.append(f"{len(self._errors):,} of {self._node_count:,} nodes failed; {causes}")
        is_current = is_whole_fleet or self._search_mesh(selection, found, warnings)
        gaps = self._describe_gaps(selection, found)
        is_open = selection.cluster_id is None or selection.may_match(selection.cluster_id, found)
        # The records of releases up to 0.4 do not list the former clusters.
        has_final_rounds = self._fleet.final_rounds or self._fleet.protocol_level > FIRST_LEVEL
        if is_open and not (is_whole_fleet or (is_current and has_final_rounds)):
            if not (is_current or self._is_past_epoch(selection)):
                gaps.append(
                    "no responding node takes part in rounds, so others may have newer versions"
                )
            # Without a current final round, a former cluster's missing versions leave no gap.
            former_ids = self._select_former_clusters(selection, found)
            names = format_names(former_ids) or "former clusters"
            kind = "newer" if selection.version is None else "matching"
            problem = f"nodes that failed or were not queried may have {kind} versions of {names}"
            if selection.newest_only and selection.cluster_id is None:
                if former_ids or self._fleet.has_former_clusters:
                    warnings.append(f"former clusters are omitted: {problem}")
                found = [saved for saved in found if saved.cluster_id not in former_ids]
            elif former_ids or (selection.cluster_id is None and self._fleet.has_former_clusters):
                gaps.append(f"{problem}, so query all nodes or select a present --cluster")
        else:
            missing_ends = selection.describe_missing_ends(found, self._fleet.final_rounds)
            for cluster_id, problem in missing_ends.items():
                if selection.newest_only and selection.cluster_id is None:
                    warnings.append(f"{cluster_id} is omitted: {problem}")
                    found = [saved for saved in found if saved.cluster_id != cluster_id]
                else:
                    gaps.append(problem)
        return VersionListing(selection.select_versions(found), gaps, warnings)

    def get_model(self, saved: SavedVersion) -> bytes:
        if holder := self._holders.get(saved.model_hash):
            with suppress(NodeError):
                return holder.get_model(saved.model_hash)
        with self._mesh_fetch_slots:
            return self._create_gateway().get_fleet_model(saved)

    def _is_past_epoch(self, selection: VersionSelection) -> bool:
        """Return whether no later epoch can add a match, so that outdated heads suffice."""
        return selection.version is not None and selection.version <= self._fleet.epoch

    def _is_whole_fleet(self) -> bool:
        expected_count = self._fleet.roster_size - self._fleet.revoked_voter_count
        return not self._errors and 0 < expected_count <= self._voter_count

    def _select_former_clusters(
        self, selection: VersionSelection, found: list[SavedVersion]
    ) -> list[str]:
        """Return the clusters that `selection` names or `found` has, and the newest epoch lacks."""
        cluster_ids = (
            {selection.cluster_id}
            if selection.cluster_id
            else {saved.cluster_id for saved in found}
        )
        return sorted(cluster_ids.difference(head.cluster_id for head in self._fleet.clusters))

    def _describe_gaps(self, selection: VersionSelection, found: list[SavedVersion]) -> list[str]:
        former_ids = self._select_former_clusters(selection, found)
        former = (saved for saved in found if saved.cluster_id in former_ids)
        former_heads = VersionSelection(newest_only=True).select_versions(former)
        return selection.describe_gaps(found, [*self._fleet.clusters, *former_heads])

    def _query_nodes(
        self,
        selection: VersionSelection,
        include_unsaved: bool = False,
        needs_context: bool = False,
    ) -> list[SavedVersion]:
        """With `needs_context`, also return the versions around the matches, which bound a gap."""
        max_version = None if needs_context else selection.version
        is_page = max_version is not None or (selection.newest_only and needs_context)

        def list_versions(node: NodeClient) -> list[SavedVersion]:
            return node.list_versions(
                limit=MAX_LISTED_COUNT if is_page else None,
                cluster_id=selection.cluster_id,
                max_version=max_version,
                newest_only=selection.newest_only and not is_page,
                include_unsaved=include_unsaved,
            )

        found = []
        for node, result in FleetClient(self._list_responding_nodes()).query_nodes(list_versions):
            if isinstance(result, NodeError):
                self._errors[node] = result
            else:
                found += result
                self._holders.update((saved.model_hash, node) for saved in result)
        return found

    def _search_mesh(
        self, selection: VersionSelection, found: list[SavedVersion], warnings: list[str]
    ) -> bool:
        """Extend `found` and `warnings`. Return whether the heads are known to be current.

        An idle field link is silent, so a node's state counts only after its own search. A cut may
        have healed meanwhile, so that state validates only the heads that are read after it.
        """
        first_epoch, has_failed = self._fleet.epoch, False
        for _ in range(MAX_GATEWAY_COUNT):
            gateway = self._list_responding_nodes()[0]
            try:
                found += self._query_mesh(selection)
            except NodeError as error:
                warnings.append(f"the search over the mesh failed; {error}")
                has_failed = True
            if self._is_past_epoch(selection):
                found += self._query_present_clusters(selection, found)
                return False
            current_nodes = self._refresh_fleet()
            self._nodes = list(dict.fromkeys([*current_nodes, *self._nodes]))
            if gateway in current_nodes or not current_nodes:
                break
        if has_failed or self._fleet.epoch > first_epoch or selection.version is not None:
            found += self._query_present_clusters(selection, found)
        return gateway in current_nodes

    def _query_mesh(
        self, selection: VersionSelection, searched_id: str | None = None, min_round: int = 1
    ) -> Iterator[SavedVersion]:
        """The first search is for the cluster `searched_id`, or else for all.

        One for a single cluster trusts the gateway's head, so it can end before a cut shows.
        """
        gateway = self._create_gateway()
        if selection.version is not None:
            cluster_id = searched_id or selection.cluster_id
            page = gateway.list_fleet_versions(1, cluster_id, selection.version)
            yield from page
            if searched_id is None or selection.select_versions(page):
                return
        first_pages = [
            saved
            for saved in gateway.list_fleet_versions(NEWEST_PAGE_SIZE, searched_id)
            if selection.cluster_id in (None, saved.cluster_id)
        ]
        for cluster_id in sorted({saved.cluster_id for saved in first_pages}):
            page = [saved for saved in first_pages if saved.cluster_id == cluster_id]
            while page:
                yield from page
                has_passed = selection.version is not None and page[0].version <= selection.version
                if selection.newest_only or has_passed or page[0].round <= min_round:
                    break
                page = gateway.list_fleet_versions(
                    MAX_LISTED_COUNT, cluster_id, page[0].version - 1
                )

    def _query_present_clusters(
        self, selection: VersionSelection, found: list[SavedVersion]
    ) -> list[SavedVersion]:
        """Search for each cluster with a gap in `found`, until a search fails.

        A search for all clusters needs every holder's reply. One for a single cluster does not,
        since consecutive rounds up to its head prove the result complete.
        """
        versions: list[SavedVersion] = []
        with suppress(NodeError):
            for head in self._fleet.clusters:
                if selection.describe_gaps(found, [head]):
                    rounds = {v.round for v in found if v.cluster_id == head.cluster_id}
                    min_round = next(number for number in count(1) if number not in rounds)
                    versions += self._query_mesh(selection, head.cluster_id, min_round)
        return versions

    def _refresh_fleet(self) -> list[NodeClient]:
        """Read the newest heads again. Return the nodes with a current device, newest first."""
        summaries = FleetClient(self._list_responding_nodes()).get_summaries()
        responses = {node: s for node, s in summaries.items() if isinstance(s, NodeSummary)}
        nodes = sort_by_epoch(summaries)
        if nodes and responses[nodes[0]].epoch > self._fleet.epoch:
            try:
                self._fleet = nodes[0].get_fleet()
            except NodeError:
                return []
        return [node for node in nodes if _has_current_device(responses[node])]

    def _list_responding_nodes(self) -> list[NodeClient]:
        if not (nodes := [node for node in self._nodes if node not in self._errors]):
            raise next(iter(self._errors.values()))
        return nodes

    def _create_gateway(self) -> NodeClient:
        """Return a client of the most current node that also waits for a search over the mesh."""
        gateway = copy(self._list_responding_nodes()[0])
        gateway.response_timeout_seconds += QUERY_TIMEOUT_SECONDS
        return gateway
