"""Rebuilds a finished run from histories, data directories and result archives."""

import heapq
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, pairwise
from operator import attrgetter
from pathlib import Path

from meshfl.admin.settings import read_run_config, read_run_end_time
from meshfl.checker.files import HISTORY_PATTERNS, find_files, map_region_files, read_histories
from meshfl.checker.verify import Verdict, join_results, verify_regions
from meshfl.client.results import is_results_archive, read_results
from meshfl.errors import InputError
from meshfl.launcher.packed_history import PackedHistory, pack_history
from meshfl.launcher.stored_models import StoredModels
from meshfl.node.config import CONFIG_FILE
from meshfl.protocol.history import Boot, Entry, Persist, Provision, Start, Stop, Vote
from meshfl.protocol.regions import ONLY_REGION, Region
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet
from meshfl.report.observer import SHUTDOWN_SECONDS, RunObserver
from meshfl.report.regional_observer import Observer, create_observer, locate_regions, select_region
from meshfl.report.served import ModelReader
from meshfl.storage.data_directory import STATE_FILE

# Archives date entries slightly late, which must not move the last round after the shutdown.
FINAL_STOP_DELAY_SECONDS = 0.25


@dataclass(frozen=True)
class CollectedRun:
    observer: Observer
    settings: FleetSettings
    read_model: ModelReader
    verdict: Verdict


def load_run(fleet: Fleet, paths: Sequence[Path]) -> CollectedRun:
    """Read the given files, and those under the given directories."""
    directories = [path for path in paths if path.is_dir()]
    files = find_files(paths, *HISTORY_PATTERNS, CONFIG_FILE)
    history_paths = [path for path in files if path.name != CONFIG_FILE]
    regions = map_region_files(_read_histories, history_paths)
    verdict = join_results(verdicts for verdicts, _ in regions)
    histories = [history for _, region_histories in regions for history in region_histories]
    if not histories:
        raise InputError(
            "found no history: pass a state directory of `meshfl up`, files of "
            "`meshfl node --history`, or archives of `meshfl collect`"
        )
    config_paths = [path for path in files if path.name == CONFIG_FILE]
    settings = [read_run_config(path).settings for path in config_paths]
    end_times = [read_run_end_time(path) for path in config_paths]
    models: dict[str, bytes] = {}
    for results in map(read_results, filter(is_results_archive, files)):
        settings.append(results.settings)
        end_times.append(results.run_end_time)
        models |= results.models
    data_directories = [path.parent for path in find_files(directories, STATE_FILE)]
    observer, outlines = observe_histories(fleet, histories), [h.outline for h in histories]
    observer.end_time = _select_end_time(end_times, outlines)
    _annotate_exits(observer, histories)
    return CollectedRun(
        observer,
        _select_settings(settings, outlines),
        StoredModels(data_directories, models).read_model,
        verdict,
    )


def observe_histories(fleet: Fleet, histories: Sequence[PackedHistory]) -> Observer:
    """Replay one history per node. Devices that are in no history count as stopped."""
    region_histories = defaultdict(list)
    for history in histories:
        boot = history.outline[0].event
        region_histories[boot.get_region() if isinstance(boot, Boot) else ONLY_REGION].append(
            history
        )
    if len({region.names for region in region_histories}) > 1:
        raise InputError("the histories list different regions; pass those of one fleet")
    region_ids = {r: _list_initial_ids(r, group) for r, group in region_histories.items()}
    regions = locate_regions(fleet.device_ids, region_ids)
    observer, completed_histories = create_observer(fleet.device_ids, fleet.links, regions), []
    for region, group in region_histories.items():
        for history in group:
            region_observer = select_region(observer, history.outline[0].node, region.name)
            completed_histories.append(_mark_process_ends(history, region_observer))
        _provision_devices(fleet, region_observer, group)
    observer.add_entries(heapq.merge(*completed_histories, key=attrgetter("time")))
    return observer


def _list_initial_ids(region: Region, histories: Iterable[PackedHistory]) -> list[str]:
    device_ids = {
        index: device_id
        for entry in chain.from_iterable(history.outline for history in histories if region.name)
        if isinstance(entry.event, Provision)
        for index, device_id in zip(entry.devices, entry.event.device_ids, strict=True)
    }
    return [device_id for index, device_id in device_ids.items() if index < region.device_count]


def _provision_devices(fleet: Fleet, observer: RunObserver, histories: list[PackedHistory]) -> None:
    initial_count, last_initial_index = observer.device_count, 0
    unrecorded_devices = set(range(initial_count))
    for entry in chain.from_iterable(history.outline for history in histories):
        if isinstance(entry.event, Provision):
            observer.provision_devices(entry.node, entry.devices, entry.event.device_ids)
            unrecorded_devices.difference_update(entry.devices)
        elif entry.event == Start(epoch=0):
            last_initial_index = max([last_initial_index, *entry.devices])
    unnamed_count = (observer.topology.row_indexes < 0).sum()
    if len(unrecorded_devices) != unnamed_count or last_initial_index >= initial_count:
        raise InputError(
            f"the histories name devices that are not in {fleet.path}; "
            "pass the fleet directory that the nodes ran on"
        )
    observer.stop_devices(list(unrecorded_devices))


def _read_histories(paths: list[Path]) -> tuple[dict[Region, Verdict], list[PackedHistory]]:
    """Verify the files, and return each node's entries that an observer needs."""
    histories = defaultdict(list)

    def iterate_entries() -> Iterator[Entry]:
        for entry in read_histories(paths):
            if not isinstance(entry.event, Vote | Persist):
                histories[entry.node].append(entry)
            yield entry

    return verify_regions(iterate_entries()), list(map(pack_history, histories.values()))


def _mark_process_ends(history: PackedHistory, observer: RunObserver) -> Iterator[Entry]:
    """End each process with a Stop entry of its node, whether it crashed or wrote its own."""
    for entry, following in pairwise(chain(history.iterate_entries(), [None])):
        assert entry is not None
        if not (isinstance(entry.event, Stop) and len(entry.devices) > 1):
            yield entry
        is_last = following is None or isinstance(following.event, Boot)
        if is_last and entry.node in observer.node_devices:
            time = entry.time + (FINAL_STOP_DELAY_SECONDS if following is None else 0.0)
            yield Entry(time, entry.node, observer.node_devices[entry.node].tolist(), Stop())


def _annotate_exits(observer: Observer, histories: Sequence[PackedHistory]) -> None:
    """Add an event for each process that ended before the run did."""
    end_time = observer.end_time or max(h.end_time for h in histories) - SHUTDOWN_SECONDS
    node_devices = observer.node_devices
    for history in histories:
        entries = history.outline
        for entry, following in zip(entries, [*entries[1:], None], strict=True):
            if isinstance(following.event, Boot) if following else entry.time < end_time:
                node, has_stopped = entry.node, isinstance(entry.event, Stop)
                text = f"{node} stopped" if has_stopped else f"{node} crashed, or its history ends"
                if not following and node in node_devices and not observer.has_member(node):
                    text += "; its devices are revoked"
                observer.add_annotation(text, entry.time)


def _select_end_time(
    candidates: Iterable[float | None], histories: Iterable[list[Entry]]
) -> float | None:
    """Return the end of the latest `meshfl up`, unless a later boot has continued the run."""
    end_time = max(filter(None, candidates), default=None)
    boots = (entry for history in histories for entry in history if isinstance(entry.event, Boot))
    return end_time if end_time and all(boot.time <= end_time for boot in boots) else None


def _select_settings(
    candidates: Iterable[FleetSettings], histories: Iterable[list[Entry]]
) -> FleetSettings:
    fleet_ids = {
        entry.event.fleet_id
        for history in histories
        for entry in history
        if isinstance(entry.event, Boot)
    }
    for settings in candidates:
        if settings.fleet_id in fleet_ids:
            return settings
    raise InputError(f"the run's settings are missing: also pass the {CONFIG_FILE} of any node")
