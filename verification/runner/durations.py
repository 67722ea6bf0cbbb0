"""What each task took when it was last recorded. That orders the queue, and says how many tasks fit side by side."""

from dataclasses import dataclass, field, replace
from pathlib import Path

from . import tables
from .task import Needs, Task

FILE = Path(__file__).with_name("durations.tsv")
COLUMNS = ["task", "seconds", "cores", "gib"]

# A task that was never timed starts early, in case it is long.
UNKNOWN_SECONDS = 240
FEWEST_CORES = 0.5
# Memory is only sampled, and a heap grows differently each time.
MEMORY_MARGIN = 1.25
LEAST_GIB = 0.5


@dataclass(frozen=True)
class Durations:
    rows: dict[str, tables.Row] = field(default_factory=dict)  # by task

    @staticmethod
    def recorded() -> "Durations":
        return Durations({row["task"]: row for row in tables.read(FILE)})

    def seconds(self, task: Task) -> float:
        return float(self.rows[task.name]["seconds"]) if task.name in self.rows else UNKNOWN_SECONDS

    def cpu_seconds(self, task: Task) -> float:
        """Zero for a task that was never timed."""
        return float(row["seconds"]) * float(row["cores"]) if (row := self.rows.get(task.name)) else 0

    def sized(self, task: Task) -> Task:
        """A pinned task keeps what it states, since it needs cores to spare."""
        if task.needs.pinned or not (row := self.rows.get(task.name)):
            return task
        cores, gib = max(float(row["cores"]), FEWEST_CORES), max(float(row["gib"]) * MEMORY_MARGIN, LEAST_GIB)
        return replace(task, needs=Needs(cores, gib))


def record(run: Path) -> int:
    """Takes the figures of each task that passed in that run's table, and returns how many those were."""
    latest = {row["task"]: row for row in tables.read(run) if row["state"] == "passed"}
    rows = Durations.recorded().rows | latest
    tables.write(FILE, COLUMNS, ([rows[task][column] for column in COLUMNS] for task in sorted(rows)))
    return len(latest)
