"""Tables with a column for each role."""

from collections import Counter, defaultdict
from itertools import pairwise

from .watch import Slot

ROLES = ["leader", "witness", "off duty", "follower", "ledger"]
# Amounts by row, and then by role.
Table = dict[str, Counter[str]]


class Totals:
    """What all nodes did in each role, and for how long they had it."""

    def __init__(self, slots: list[Slot]) -> None:
        self.seconds = slots[-1].start_s - slots[0].start_s
        self.node_seconds: dict[str, float] = defaultdict(float)
        self.cpu_ns: Table = defaultdict(Counter)
        self.counts: Table = defaultdict(Counter)
        for slot, following in pairwise(slots):
            for pid in slot.readings.keys() & following.readings.keys():
                first, last = slot.readings[pid], following.readings[pid]
                self.node_seconds[first.role] += last.at_s - first.at_s
                for thread, ns in (last.cpu_ns_by_thread - first.cpu_ns_by_thread).items():
                    self.cpu_ns[thread][first.role] += ns
                for name, count in (last.counts - first.counts).items():
                    self.counts[name][first.role] += count

    def show(self, title: str, table: Table, scale: float, last: tuple[str, float]) -> None:
        """A cell is `scale` times an amount for one node and second. `last` names and scales the sum of a row."""
        roles = [role for role in ROLES if role in self.node_seconds]
        print(f"\n{title:<64}", *(f"{heading:>11}" for heading in [*roles, last[0]]))
        for name, row in table.items():
            cells = [row[role] * scale / self.node_seconds[role] for role in roles] + [row.total() * last[1]]
            print(f"{name[-64:]:<64}", *(f"{cell:11,.0f}" for cell in cells))

    def show_time(self, title: str, ns: Table, saved_per_s: float, rows: int = 25) -> None:
        """The largest rows, and the total of all."""
        largest = dict(sorted(ns.items(), key=lambda item: -item[1].total())[:rows])
        table = largest | {"total": sum(ns.values(), Counter[str]())}
        self.show(f"{title}: thousandths of a core", table, 1e-6, ("s/million", 1e-3 / self.seconds / saved_per_s))

    def show_counts(self) -> None:
        frequent = {name: row for name, row in sorted(self.counts.items()) if row.total() >= 10 * self.seconds}
        self.show("Counts: a second", frequent, 1, ("all nodes", 1 / self.seconds))
