"""`meshfl fleet weather`: signs the new issues of a weather file, and posts them to gateways."""

import time
from collections import defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from itertools import chain, compress
from pathlib import Path

from msgspec import json, msgpack

from meshfl.admin.discovery import connect_fleet
from meshfl.admin.node_selection import select_nodes
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.weather import ISSUES_PATH, WEATHER_PAGE_BYTES, WeatherInfo, WeatherPage
from meshfl.errors import InputError, MeshflError
from meshfl.node.config import read_node_list
from meshfl.weather.issues import RETENTION_SECONDS, select_retained_issues
from meshfl.weather.signatures import (
    MAX_CLOCK_ERROR_SECONDS,
    SignPayload,
    encode_gateway_grant,
    sign_announcement,
    sign_issue,
)
from meshfl.weather.wire.messages import Issue

PARALLEL_REQUEST_COUNT = 16
# Without URLs, another node of its region replaces a gateway that could not store the weather.
MAX_ATTEMPT_COUNT = 3


@dataclass(frozen=True)
class WeatherPublication:
    # The issues that some gateway lacked, and their zones. A day of observations is one issue.
    issue_count: int
    zone_count: int
    # The file's other issues: stored already, older than a stored one, expired or superseded.
    skipped_count: int
    # The file's newest `issue_time`. None if it has only observations.
    newest_issue_time: datetime | None
    # The gateways that have stored the issues, and the errors of the others.
    urls: list[str]
    errors: list[NodeError]
    # The zones that only the file has, and those that only devices have. "" stands for no zone.
    unused_zones: list[str]
    missing_zones: list[str]
    # The regions that have none of those gateways, and no border links that lead to one.
    unreached_regions: list[str]
    # Those of `urls` that had no contact with a majority of their region's voters.
    isolated_urls: list[str]


def publish_weather(
    state_directory: Path | str, path: Path | str, *, urls: Sequence[str] = ()
) -> WeatherPublication:
    """Run `meshfl fleet weather`. `urls` defaults to the first connected node of each region.

    Raise MeshflError unless a gateway has stored the issues.
    """
    directory, failed_urls = Path(state_directory), set[str]()
    for _ in range(1 if urls else MAX_ATTEMPT_COUNT):
        result = _publish_file(directory, Path(path), urls, failed_urls)
        if not (new_urls := {error.url for error in result.errors if error.status} - failed_urls):
            break
        failed_urls |= new_urls
    if not result.urls:
        from meshfl.admin.regional_changes import read_unpublished

        # The nodes may lack the key of an interrupted rotation.
        advice = "run `meshfl device publish`, and " * bool(read_unpublished(directory))
        raise MeshflError(
            f"no node has stored the weather, so {advice}repeat the command: {result.errors[0]}"
        )
    return result


def _publish_file(
    directory: Path, path: Path, urls: Sequence[str], avoided_urls: Container[str]
) -> WeatherPublication:
    # meshfl.api imports this module, and these would add 0.3 s to every client.
    from meshfl.admin.borders import find_separated_regions, list_adjacent_regions
    from meshfl.admin.mesh_graph import iterate_specs
    from meshfl.admin.registry import list_region_names, open_operator_state, read_registry
    from meshfl.readings.weather_file import check_zones, read_weather_file

    first_region, *other_regions = list_region_names(directory)
    with open_operator_state(directory, first_region) as state:
        infos, errors = query_gateways(directory, urls, avoided_urls)
        issues = read_weather_file(path, _find_newest_forecast_times(list(infos.values())))
        registries = chain([state.registry], (read_registry(directory, n) for n in other_regions))
        device_zones, adjacent_regions, node_regions = set(), {}, dict[str, str]()
        active_regions: list[str] = []
        for registry in registries:
            device_zones |= {spec.weather_zone for _, spec in iterate_specs(registry)}
            adjacent_regions[registry.region.name] = list_adjacent_regions(registry)
            active_regions += [registry.region.name] * any(registry.device_ids)
            node_regions |= {node.entry.name: registry.region.name for node in registry.nodes}
        check_zones(path, issues.keys(), device_zones)
        _check_issue_times(path, issues)
        retained = [issue for zone in issues.values() for issue in select_retained_issues(zone)]
        selections = {client: select_new_issues(retained, info) for client, info in infos.items()}
        new_issues = set().union(*selections.values())
        if new_issues or not all(info.is_gateway for info in infos.values()):
            # Weather crosses borders, so its signatures are bound to no region.
            sign_payload = replace(state.authority, region_name="").sign_payload
            errors += _post_issues(infos, selections, sign_payload)
    failed_urls = {error.url for error in errors}
    stored_urls = [client.url for client in infos if client.url not in failed_urls]
    nodes = (info.node for client, info in infos.items() if client.url in stored_urls)
    # A node that another copy of the state directory has enrolled may be in any region.
    starts = (
        r for n in nodes for r in ([node_regions[n]] if n in node_regions else adjacent_regions)
    )
    forecast_times = [issue.issue_time for issue in retained if issue.observation_delay is None]
    return WeatherPublication(
        issue_count=len(new_issues),
        zone_count=len({issue.zone for issue in new_issues}),
        skipped_count=sum(map(len, issues.values())) - len(new_issues),
        newest_issue_time=_convert_time(max(forecast_times)) if forecast_times else None,
        urls=stored_urls,
        errors=errors,
        unused_zones=sorted(issues.keys() - device_zones),
        missing_zones=sorted(device_zones - issues.keys()),
        unreached_regions=find_separated_regions(
            starts, active_regions, adjacent_regions.__getitem__
        ),
        isolated_urls=_list_isolated_urls([c for c in infos if c.url in stored_urls]),
    )


def _list_isolated_urls(clients: Sequence[NodeClient]) -> list[str]:
    from meshfl.admin.gateways import post_changes

    def is_isolated(client: NodeClient) -> bool:
        try:
            return not post_changes(client, [], confirms_majority=True).reaches_majority
        except NodeError:
            return True

    with ThreadPoolExecutor(PARALLEL_REQUEST_COUNT) as executor:
        return [client.url for client in compress(clients, executor.map(is_isolated, clients))]


def select_new_issues(issues: Sequence[Issue], info: WeatherInfo) -> list[Issue]:
    """Return the issues that extend a gateway's range of `issue_time`, in the order to post them.

    An interrupted upload then leaves no gap within that range.
    """
    ranges = {(zone.weather_zone, False): zone.forecast_range for zone in info.zones}
    ranges |= {(zone.weather_zone, True): zone.observation_range for zone in info.zones}
    newest_times = [times[1] for times in ranges.values() if times]
    min_time = max([*newest_times, *(issue.issue_time for issue in issues)]) - RETENTION_SECONDS
    earlier, later = [], []
    for issue in issues:
        times = ranges.get((issue.zone, issue.observation_delay is not None))
        if issue.issue_time <= min_time:
            continue
        if times is None or issue.issue_time > times[1]:
            later.append(issue)
        elif issue.issue_time < times[0]:
            earlier.append(issue)
    return later + earlier[::-1]


def query_gateways(
    state_directory: Path, urls: Sequence[str], avoided_urls: Container[str] = ()
) -> tuple[dict[NodeClient, WeatherInfo], list[NodeError]]:
    """Return the gateways, and an error for each URL or region that has none."""
    clients = connect_fleet(state_directory, urls=urls).nodes
    groups: defaultdict[str, list[NodeClient]] = defaultdict(list)
    keys = [c.url for c in clients] if urls else [e.region for e in read_node_list(state_directory)]
    for key, client in zip(keys, clients, strict=True):
        groups[key].append(client)
    infos: dict[NodeClient, WeatherInfo] = {}
    errors: list[NodeError] = []
    failures: dict[NodeClient, NodeError] = {}

    def reach_node(client: NodeClient) -> tuple[NodeClient, WeatherInfo] | None:
        try:
            return client, client.get_weather()
        except NodeError as error:
            failures[client] = error
        return None

    def rank_gateway(pair: tuple[NodeClient, WeatherInfo]) -> tuple[bool, bool]:
        return pair[1].reaches_majority, pair[0].url not in avoided_urls

    for group in groups.values():
        if reached := select_nodes(group, reach_node, lambda pair: pair[1].reaches_majority):
            infos.update([max(reached, key=rank_gateway)])
        else:
            errors.append(failures[group[0]])
    return infos, errors


def _find_newest_forecast_times(infos: Sequence[WeatherInfo]) -> dict[str, int]:
    """Return, by zone, the `issue_time` up to which all gateways have forecasts."""
    times = [
        {zone.weather_zone: zone.forecast_range[1] for zone in info.zones if zone.forecast_range}
        for info in infos
    ]
    return {zone: min(other.get(zone, 0) for other in times) for zone in set().union(*times)}


def _check_issue_times(path: Path, issues: Mapping[str, Sequence[Issue]]) -> None:
    newest = max((issue for zone in issues.values() for issue in zone), key=lambda i: i.issue_time)
    if newest.issue_time > time.time() + MAX_CLOCK_ERROR_SECONDS:
        instant = _convert_time(newest.issue_time).isoformat()
        if newest.observation_delay is None:
            raise InputError(f"{path}: the issue_time {instant} is in the future; correct it")
        raise InputError(
            f"{path}: the timestamp {instant} is in the future, but a row without an issue_time "
            "is an observation; give each row of a forecast its issue_time"
        )


def _post_issues(
    infos: Mapping[NodeClient, WeatherInfo],
    selections: Mapping[NodeClient, Sequence[Issue]],
    sign_payload: SignPayload,
) -> list[NodeError]:
    publication = max(int(time.time()), *(info.publication + 1 for info in infos.values()))
    encoded = {
        issue: msgpack.encode(sign_issue(issue, publication, sign_payload))
        for issue in set().union(*selections.values())
    }
    announcement = msgpack.encode(sign_announcement(publication, sign_payload))

    def post_pages(client: NodeClient) -> NodeError | None:
        grant = sign_payload(encode_gateway_grant(publication, infos[client].node))
        pages = map(WeatherPage, _split_pages([encoded[issue] for issue in selections[client]]))
        try:
            for page in (*pages, WeatherPage([], announcement, grant)):
                client.send_request("POST", ISSUES_PATH, json.encode(page))
        except NodeError as error:
            return error
        return None

    with ThreadPoolExecutor(PARALLEL_REQUEST_COUNT) as executor:
        return list(filter(None, executor.map(post_pages, infos)))


def _split_pages(issues: Sequence[bytes]) -> Iterator[list[bytes]]:
    start = byte_count = 0
    for stop, issue in enumerate(issues, 1):
        byte_count += len(issue)
        if byte_count >= WEATHER_PAGE_BYTES or stop == len(issues):
            yield list(issues[start:stop])
            start, byte_count = stop, 0


def _convert_time(unix_seconds: int) -> datetime:
    return datetime.fromtimestamp(unix_seconds, UTC)
