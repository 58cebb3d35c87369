"""Breaks the reference cycles of a stopped device, so that its memory is freed at once.

Otherwise its timers retain it for up to 15 minutes, and churn grows the heap until a full garbage
collection pauses the node for most of a round.
"""

from meshfl.device.device import Device


def release_device(device: Device) -> None:
    """Delete the attributes of `device` and of the components that have callbacks.

    No method of `device` may be running, or be called afterwards.
    """
    components: tuple[object, ...] = (
        device.tree,
        device.waves,
        device.replica,
        device.participant.keeper,
        device.participant,
        device.chain,
        device,
    )
    for component in components:
        for base in type(component).__mro__:
            for name in base.__dict__.get("__slots__", ()):
                if hasattr(component, name):
                    delattr(component, name)
