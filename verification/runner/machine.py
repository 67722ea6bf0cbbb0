"""Who may use which cores, and how much memory is left.

A pinned task has its cores to itself. All other tasks share the rest, so their cores change as pinned tasks come and go.
"""

import math
import os
from pathlib import Path

from .task import Task

# A JVM sizes its pools of threads by the cores that it sees when it starts.
FEWEST_SHARED_CORES = 4
GIB = 2**30


class Machine:
    def __init__(self, cores: set[int], gib: float) -> None:
        self.cores, self.gib = cores, gib
        self._own_cores: dict[Task, set[int]] = {}  # of each task that runs; none unless it is pinned

    @property
    def shared_cores(self) -> set[int]:
        return self.cores.difference(*self._own_cores.values())

    def cores_of(self, task: Task) -> set[int]:
        return self._own_cores[task] or self.shared_cores

    def has_room_for(self, task: Task) -> bool:
        """An idle machine takes any task, however small it is itself."""
        needs = [each.needs for each in (*self._own_cores, task)]
        pinned = sum(math.ceil(each.cores) for each in needs if each.pinned)
        shared = sum(each.cores for each in needs if not each.pinned)
        cores = pinned + (max(shared, min(FEWEST_SHARED_CORES, len(self.cores))) if shared else 0)
        return len(needs) == 1 or (cores <= len(self.cores) and sum(each.gib for each in needs) <= self.gib)

    def admit(self, task: Task) -> None:
        count = math.ceil(task.needs.cores) if task.needs.pinned else 0
        self._own_cores[task] = set(sorted(self.shared_cores)[:count])

    def release(self, task: Task) -> None:
        del self._own_cores[task]


def allowed_cores() -> set[int]:
    return os.sched_getaffinity(0) if hasattr(os, "sched_getaffinity") else set(range(os.cpu_count() or 1))


def free_gib() -> float:
    """Less a tenth, for the files that the tests read."""
    size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    if (memory := Path("/proc/meminfo")).exists():
        size = int(memory.read_text().partition("MemAvailable:")[2].split()[0]) * 1024
    # A container's limit, under either version of control groups.
    for limit in (Path("/sys/fs/cgroup/memory.max"), Path("/sys/fs/cgroup/memory/memory.limit_in_bytes")):
        if limit.exists() and (text := limit.read_text().strip()).isdigit():
            size = min(size, int(text))
    return 0.9 * size / GIB
