"""The highest rate that a cluster holds."""

from collections.abc import Callable

from .lab import Report

P99_MS = 30
FIRST_RATE, STEP = 200_000, 50_000


def holds(report: Report | None) -> bool:
    if report is None or report["violations"] or report["saved"] < report["offered"]:
        return False
    return report["saved_ms"]["p99"] is not None and report["saved_ms"]["p99"] <= P99_MS


def highest_rate(is_held: Callable[[int], bool]) -> int:
    """To within half a step; 0 if none is held. It walks and does not bisect, since a run far beyond it is slow."""
    held = FIRST_RATE
    if is_held(held):
        while is_held(held + STEP):
            held += STEP
    else:
        held = next((rate for rate in range(held - STEP, 0, -STEP) if is_held(rate)), 0)
    return held + STEP // 2 if is_held(held + STEP // 2) else held
