"""The processes that descend from a task, as Linux lists them. On other systems a task seems to have none."""

import os
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

PROC = Path("/proc")


class ProcessTree:
    """Who was whose parent when this was made. Any of the processes may have ended since."""

    def __init__(self) -> None:
        self._children: dict[int, list[int]] = defaultdict(list)
        for folder in PROC.glob("[0-9]*"):
            with suppress(OSError):
                parent = (folder / "stat").read_bytes().rpartition(b")")[2].split()[1]
                self._children[int(parent)].append(int(folder.name))

    def below(self, pid: int) -> list[int]:
        return [each for child in self._children[pid] for each in (child, *self.below(child))]


def private_bytes(pids: Iterable[int]) -> int:
    """Their resident memory, less the files that they have mapped."""
    pages = 0
    for pid in pids:
        with suppress(OSError):
            _, resident, shared, *_ = map(int, (PROC / str(pid) / "statm").read_text().split())
            pages += resident - shared
    return pages * os.sysconf("SC_PAGE_SIZE")


def confine(pids: Iterable[int], cores: set[int]) -> None:
    """Moves each of their threads that may run on any other core, or that is kept from one of these."""
    for pid in pids:
        with suppress(OSError):
            for thread in map(int, os.listdir(PROC / str(pid) / "task")):
                with suppress(OSError):
                    if os.sched_getaffinity(thread) != cores:
                        os.sched_setaffinity(thread, cores)
