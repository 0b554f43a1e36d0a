import pytest

from .capacity import highest_rate, holds
from .lab import Report
from .peers import sweep


@pytest.mark.parametrize(("limit", "found"), [(0, 0), (30, 25), (199, 175), (200, 200), (230, 225), (310, 300)])
def test_the_highest_rate_is_found_to_half_a_step(limit: int, found: int) -> None:
    assert highest_rate(lambda rate: rate <= limit * 1000) == found * 1000


def test_a_rate_is_held_only_if_all_is_saved_in_time_with_no_violation() -> None:
    sound = {"violations": [], "offered": 9, "saved": 9, "saved_ms": {"p99": 30}}
    assert holds(sound)
    flaws: list[Report] = [{"violations": [{}]}, {"saved": 8}, {"saved_ms": {"p99": 30.1}}, {"saved_ms": {"p99": None}}]
    assert not any(holds(report) for report in [None, *(sound | flaw for flaw in flaws)])


def test_a_sweep_keeps_each_flags_best_value() -> None:
    found = sweep({"a": [1, 2, 3], "b": [5, 4]}, {"a": 1, "b": 5}, lambda flags: abs(flags["a"] - 2) + flags["b"])
    assert found == ({"a": 2, "b": 4}, 4)
