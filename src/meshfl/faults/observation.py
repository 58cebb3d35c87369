"""Tells a run's observer about injected faults, which leave no history entries."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from meshfl.admin.placement import Placement
from meshfl.faults import actions
from meshfl.node.changes import format_node_name
from meshfl.report.regional_observer import Observer
from meshfl.report.topology import Indexes, Mask


def report_action(
    observer: Observer, placements: Sequence[Placement], action: actions.Action, time: float
) -> None:
    """Record that `action` was performed at `time`, on the clock of the history entries.

    `placements` are those of the regions.
    """
    match action:
        case actions.StopNode():
            observer.stop_node(format_node_name(action.node))
        case actions.SetPaused():
            observer.set_node_paused(format_node_name(action.node), action.is_paused)
        case actions.SetConditions():
            # Devices serve only what they have written.
            observer.set_node_paused(format_node_name(action.node), action.conditions.is_disk_full)
        case actions.SetCuts():
            is_cut = np.zeros((len(placements[0].node_ranges),) * 2, np.bool_)
            for pair in action.blocked_pairs:
                is_cut[pair] = is_cut[pair[::-1]] = True
            for region, placement in zip(observer.list_regions(), placements, strict=True):
                region.set_cut(partial(_find_cut_links, is_cut, placement))
    if text := describe_action(action):
        observer.add_annotation(text, time)


def _find_cut_links(is_cut: Mask, placement: Placement, sources: Indexes, targets: Indexes) -> Mask:
    return is_cut[placement.get_nodes(sources), placement.get_nodes(targets)]


def describe_action(action: actions.Action) -> str | None:
    match action:
        case actions.StopNode():
            return f"{format_node_name(action.node)}: {action.mode.replace('_', ' ')}"
        case actions.StartNode():
            return f"{format_node_name(action.node)}: restart, {action.disk} disk"
        case actions.SetPaused():
            return f"{format_node_name(action.node)}: {'paused' if action.is_paused else 'resumed'}"
        case actions.SetConditions():
            return f"{format_node_name(action.node)}: {describe_conditions(action.conditions)}"
        case actions.SetDeviceRunning(annotated_count=count) if count > 1:
            return f"{count:,} devices begin to {'restart' if action.is_running else 'crash'}"
        case actions.SetDeviceRunning(annotated_count=1):
            return f"device index {action.device}: {'restart' if action.is_running else 'crash'}"
        case actions.SetCuts():
            return "mesh cut" if action.blocked_pairs else "mesh healed"
    return None


def describe_conditions(conditions: actions.NodeConditions) -> str:
    links = conditions.links
    phrases = (
        ("{:g}% message loss", 100 * links.loss),
        ("{:g}% of messages duplicated", 100 * links.duplication),
        ("{:g}% of messages reordered", 100 * links.reordering),
        ("full disk", conditions.is_disk_full),
        ("writes delayed by {:g} s", conditions.write_delay_seconds),
        ("clock at {:g} times its rate", conditions.clock_rate != 1 and conditions.clock_rate),
        ("clock {:g} s ahead", conditions.clock_jump_seconds),
        ("{:g}% churn per hour", 100 * conditions.churn_per_hour),
    )
    return ", ".join(text.format(value) for text, value in phrases if value) or "normal conditions"
