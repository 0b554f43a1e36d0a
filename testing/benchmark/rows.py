"""The runs by which the saving path is judged."""

from dataclasses import dataclass
from pathlib import Path

from .machine import ROOT


@dataclass(frozen=True)
class Row:
    scenario: str
    # All nodes share one disk, which the peak fills. In memory, a run shows the code and not that disk.
    in_memory: bool = True
    settings: tuple[str, ...] = ()

    @property
    def file(self) -> Path:
        return ROOT / f"scenarios/{self.scenario}.toml"


ROWS = {
    "lan": Row("lan", in_memory=False),
    "peak": Row("peak", in_memory=False),
    "peak-memory": Row("peak"),
    "peak-loss": Row("peak", settings=("network.loss_percent=20",)),
    "capacity": Row("capacity"),
    "fifth-gone": Row("fifth-gone"),
    "uneven": Row("uneven"),
    "weak-leaders": Row("weak-leaders"),
    "bursty": Row("bursty"),
    "mixed-rush": Row("mixed-rush"),
    "mixed-bad-hosts": Row("mixed-bad-hosts"),
    "mixed-bulky": Row("mixed-bulky"),
}
