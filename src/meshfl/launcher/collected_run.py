"""Rebuilds a finished run from histories, data directories and result archives."""

import heapq
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from operator import attrgetter
from pathlib import Path

from meshfl.admin.settings import read_run_config, read_run_end_time
from meshfl.checker.files import HISTORY_PATTERNS, find_files, read_histories
from meshfl.checker.verify import Verdict, verify_entries
from meshfl.client.results import is_results_archive, read_results
from meshfl.errors import InputError
from meshfl.launcher.stored_models import StoredModels
from meshfl.node.config import CONFIG_FILE
from meshfl.protocol.history import Boot, Entry, Persist, Provision, Start, Stop, Traffic, Vote
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet
from meshfl.report.observer import SHUTDOWN_SECONDS, RunObserver
from meshfl.report.served import ModelReader
from meshfl.storage.data_directory import STATE_FILE

# Archives date entries slightly late, which must not move the last round after the shutdown.
FINAL_STOP_DELAY_SECONDS = 0.25


@dataclass(frozen=True)
class CollectedRun:
    observer: RunObserver
    settings: FleetSettings
    read_model: ModelReader
    verdict: Verdict


def load_run(fleet: Fleet, paths: Sequence[Path]) -> CollectedRun:
    """Read the given files, and those under the given directories."""
    directories = [path for path in paths if path.is_dir()]
    files = find_files(paths, *HISTORY_PATTERNS, CONFIG_FILE)
    history_paths = [path for path in files if path.name != CONFIG_FILE]
    histories: dict[str, list[Entry]] = {}
    verdict = verify_entries(_read_histories(history_paths, histories))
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
    observer = observe_histories(fleet, list(histories.values()))
    observer.end_time = _select_end_time(end_times, histories.values())
    _annotate_exits(observer, list(histories.values()))
    return CollectedRun(
        observer,
        _select_settings(settings, histories.values()),
        StoredModels(data_directories, models).read_model,
        verdict,
    )


def observe_histories(fleet: Fleet, histories: Sequence[list[Entry]]) -> RunObserver:
    """Replay one history per node. Devices that are in no history count as stopped."""
    observer = RunObserver(fleet.device_ids, fleet.links)
    unrecorded_devices = set(range(len(fleet.device_ids)))
    last_initial_index = 0
    for entry in (entry for history in histories for entry in history):
        if isinstance(entry.event, Provision):
            observer.provision_devices(entry.node, entry.devices, entry.event.device_ids)
            unrecorded_devices.difference_update(entry.devices)
        elif entry.event == Start(epoch=0):
            last_initial_index = max([last_initial_index, *entry.devices])
    unnamed_count = (observer.topology.row_indexes < 0).sum()
    if len(unrecorded_devices) != unnamed_count or last_initial_index >= len(fleet.device_ids):
        raise InputError(
            f"the histories name devices that are not in {fleet.path}; "
            "pass the fleet directory that the nodes ran on"
        )
    observer.stop_devices(list(unrecorded_devices))
    completed_histories = (_mark_process_ends(history, observer) for history in histories)
    observer.add_entries(heapq.merge(*completed_histories, key=attrgetter("time")))
    return observer


def _read_histories(paths: Iterable[Path], histories: dict[str, list[Entry]]) -> Iterator[Entry]:
    """Yield all entries, and add those that an observer needs to `histories`, by node."""
    for entry in read_histories(paths):
        if not isinstance(entry.event, Vote | Persist):
            histories.setdefault(entry.node, []).append(entry)
        yield entry


def _mark_process_ends(history: list[Entry], observer: RunObserver) -> Iterator[Entry]:
    """End each process with a Stop entry of its node, whether it crashed or wrote its own."""
    for entry, following in zip(history, [*history[1:], None], strict=True):
        if not (isinstance(entry.event, Stop) and len(entry.devices) > 1):
            yield entry
        is_last = following is None or isinstance(following.event, Boot)
        if is_last and entry.node in observer.node_devices:
            time = entry.time + (FINAL_STOP_DELAY_SECONDS if following is None else 0.0)
            yield Entry(time, entry.node, observer.node_devices[entry.node].tolist(), Stop())


def _annotate_exits(observer: RunObserver, histories: Sequence[list[Entry]]) -> None:
    """Add an event for each process that ended before the run did."""
    end_time = observer.end_time or max(h[-1].time for h in histories) - SHUTDOWN_SECONDS
    for history in histories:
        entries = [entry for entry in history if not isinstance(entry.event, Traffic)]
        for entry, following in zip(entries, [*entries[1:], None], strict=True):
            if isinstance(following.event, Boot) if following else entry.time < end_time:
                node, has_stopped = entry.node, isinstance(entry.event, Stop)
                text = f"{node} stopped" if has_stopped else f"{node} crashed, or its history ends"
                if (
                    not following
                    and node in observer.node_devices
                    and not observer.has_member(node)
                ):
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
