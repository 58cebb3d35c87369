"""Progress of a run: one log line per event, and on a terminal also a live status line."""

import time
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn

from meshfl.report.observed_run import CompletedRound
from meshfl.report.observer import RunObserver
from meshfl.report.regional_observer import Observer

REFRESH_INTERVAL_SECONDS = 0.1
# Without a terminal, the status is logged after this long without any other line.
STATUS_INTERVAL_SECONDS = 15.0
MAX_LISTED_CLUSTERS = 64


class ProgressDisplay:
    """A context manager. `refresh` is rate-limited, so call it as often as is convenient."""

    def __init__(
        self, observer: Observer, target_round: int | None = None, console: Console | None = None
    ) -> None:
        self._observer = observer
        self._target_round = target_round
        self._console = console or Console(stderr=True)
        self._progress = Progress(
            SpinnerColumn(),
            BarColumn(bar_width=16),
            TextColumn("{task.description}", markup=False),
            console=self._console,
            auto_refresh=False,
            transient=True,
            disable=not self._console.is_terminal,
        )
        self._task = self._progress.add_task("", total=1.0)
        self._refresh_time = self._log_time = time.monotonic()
        self._is_bootstrap_logged = False
        self._logged_epochs = [0] * len(observer.list_regions())
        self._logged_round_count = 0
        self._logged_annotation_count = 0

    def __enter__(self) -> Self:
        self._progress.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._log_events()
        if self._console.is_terminal:
            self._progress.stop()

    def refresh(self, elapsed_seconds: float | None = None) -> None:
        """Show new events. `elapsed_seconds` defaults to the time of the newest entry."""
        now = time.monotonic()
        if now - self._refresh_time < REFRESH_INTERVAL_SECONDS:
            return
        self._refresh_time = now
        self._log_events()
        observer = self._observer
        seconds = observer.elapsed_seconds if elapsed_seconds is None else elapsed_seconds
        if self._console.is_terminal:
            self._progress.update(
                self._task,
                completed=min(observer.ahead_count / max(observer.connected_count, 1), 0.99),
                description=f"{seconds:.1f} s  {self._describe_status()}",
                refresh=True,
            )
        elif now - self._log_time >= STATUS_INTERVAL_SECONDS:
            self.log_line(seconds, self._describe_status())

    def _log_events(self) -> None:
        observer = self._observer
        events = observer.annotations[self._logged_annotation_count :]
        if observer.bootstrap_seconds is not None and not self._is_bootstrap_logged:
            self._is_bootstrap_logged = True
            sizes = ", ".join(
                f"{head.cluster_id} {head.member_count + head.learner_count:,}"
                for head in observer.heads[:MAX_LISTED_CLUSTERS]
            )
            if len(observer.heads) > MAX_LISTED_CLUSTERS:
                sizes += f" and {len(observer.heads) - MAX_LISTED_CLUSTERS:,} more clusters"
            events.append((observer.bootstrap_seconds, f"clusters and their members: {sizes}"))
        else:
            for region, logged_epoch in zip(
                observer.list_regions(), self._logged_epochs, strict=True
            ):
                if region.epoch > logged_epoch and (text := _describe_skipping_clusters(region)):
                    events.append((region.epoch_seconds, text))
        for completed in observer.rounds[self._logged_round_count :]:
            events.append((completed.elapsed_seconds, self._describe_round(completed)))
        self._logged_epochs = [region.epoch for region in observer.list_regions()]
        self._logged_annotation_count = len(observer.annotations)
        self._logged_round_count = len(observer.rounds)
        for seconds, text in sorted(events, key=lambda event: event[0]):
            self.log_line(seconds, text)

    def log_line(self, seconds: float, text: str) -> None:
        self._log_time = time.monotonic()
        self._console.out(f"{seconds:8.1f} s  {text}", highlight=False)

    def _format_round(self, round_number: int) -> str:
        if self._target_round is None or round_number > self._target_round:
            return f"round {round_number}"
        return f"round {round_number}/{self._target_round}"

    def _describe_round(self, completed: CompletedRound) -> str:
        return (
            f"{self._format_round(completed.round)} served after "
            f"{completed.duration_seconds:.2f} s, {completed.connected_count:,} devices connected"
        )

    def _describe_status(self) -> str:
        observer = self._observer
        running_count = observer.get_running_count()
        if not observer.heads and running_count < observer.connected_count:
            return f"starting: {running_count:,} of {observer.member_count:,} devices running"
        if not observer.has_majority:
            return f"no majority: {observer.connected_count:,} of {observer.member_count:,} devices"
        if not observer.heads:
            return f"waiting for the first epoch: {running_count:,} devices running"
        return (
            f"{self._format_round(observer.completed_round + 1)}: served by "
            f"{observer.ahead_count:,} of {observer.connected_count:,} devices"
        )


def _describe_skipping_clusters(region: RunObserver) -> str | None:
    """A cluster that skips an epoch holds back the fleet's round, so say that others go on."""
    epoch, heads = region.epoch, region.heads
    skipping_ids = [head.cluster_id for head in heads if head.version < epoch]
    # With several regions, the first epoch of one precedes the line about the bootstrap.
    if not skipping_ids or region.epoch_seconds == region.bootstrap_seconds:
        return None
    return (
        f"epoch {epoch}: new versions for {len(heads) - len(skipping_ids)} of {len(heads)} "
        f"clusters, none for {', '.join(skipping_ids)}"
    )
