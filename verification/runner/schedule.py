"""One queue for all tasks: those that prepare others go first, and then the longest."""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Generator
from contextlib import suppress

from . import hangs
from .durations import Durations
from .machine import GIB, Machine
from .processes import ProcessTree, confine, private_bytes
from .task import ROOT, Ending, Task, Usage

POLL_SECONDS = 0.1
SURVEY_SECONDS = 2


class Run:
    def __init__(self, task: Task, cores: set[int]) -> None:
        self.task, self.started, self.peak_bytes = task, time.monotonic(), 0
        self._dumped = False
        shutil.rmtree(task.folder, ignore_errors=True)
        task.folder.mkdir(parents=True)
        keeper = [sys.executable, "-m", "verification.runner.keeper", ",".join(map(str, cores)), str(task.cwd)]
        environment = {"PYTHONUNBUFFERED": "1", "LARKSPUR_FINDINGS": str(task.findings)}
        # A task has so few cores that its clusters would not warm up, and some have deadlines.
        environment["LARKSPUR_WARM_UP"] = os.environ.get("LARKSPUR_WARM_UP", "on")
        with task.log.open("wb") as log:
            self.process = subprocess.Popen(
                [*keeper, *task.command],
                cwd=ROOT,
                env=os.environ | environment | task.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )

    def dump_if_overdue(self, patience: float, below: list[int]) -> None:
        """It is printed at once, since a run that hangs is ended from outside, and its folder may go with it."""
        if self.task.is_jvm and below and not self._dumped and time.monotonic() > self.started + patience:
            self._dumped = True
            file = self.task.folder / "threads.txt"
            print(f"---- {self.task.name} has run for over {patience:.0f} s. Its threads, as in {file}:")
            print(hangs.dump_threads(below[0], file), f"---- end of {self.task.name}", sep="\n")

    def ending(self, origin: float) -> Ending | None:
        pid, status, used = os.wait4(self.process.pid, os.WNOHANG)
        if not pid:
            return None
        self.process.returncode = os.waitstatus_to_exitcode(status)
        seconds, cpu_seconds = time.monotonic() - self.started, used.ru_utime + used.ru_stime
        usage = Usage(self.started - origin, seconds, cpu_seconds, self.peak_bytes / GIB)
        return Ending.of(self.task, usage, self.process.returncode)


class Queue:
    def __init__(self, machine: Machine, tasks: list[Task], durations: Durations) -> None:
        self._machine, self._durations = machine, durations
        self._passed: set[str] = set()
        self._origin = self._surveyed = time.monotonic()
        self.waiting = list(map(durations.sized, tasks))
        self.running: list[Run] = []

    def run(self, only_prepare: bool = False) -> Generator[Ending, None, None]:
        """Yields each task once, as it ends. With `only_prepare`, those that hold tests are left waiting."""
        try:
            while True:
                self._start_what_fits(only_prepare)
                if not self.running:
                    break
                for run, ending in self._await_endings():
                    self.running.remove(run)
                    self._machine.release(run.task)
                    if not ending.problem:
                        self._passed.add(run.task.name)
                    self.waiting += map(self._durations.sized, run.task.successors())
                    yield ending
            for task in [] if only_prepare else self.waiting:
                yield Ending.unrun(task, f"not run, for want of {' and '.join(task.after)}")
        finally:
            self._interrupt()

    def _start_what_fits(self, only_prepare: bool) -> None:
        """In strict order, or small tasks would keep a large one waiting until the end."""
        self.waiting.sort(key=lambda task: (not task.prepares, -self._durations.seconds(task)))
        for task in [each for each in self.waiting if self._passed.issuperset(each.after)]:
            if (only_prepare and not task.prepares) or not self._machine.has_room_for(task):
                break
            self.waiting.remove(task)
            self._machine.admit(task)
            self.running.append(Run(task, self._machine.cores_of(task)))
        self._survey()

    def _await_endings(self) -> list[tuple[Run, Ending]]:
        while not (ended := [(run, ending) for run in self.running if (ending := run.ending(self._origin))]):
            time.sleep(POLL_SECONDS)
            if time.monotonic() > self._surveyed + SURVEY_SECONDS:
                self._survey()
        return ended

    def _survey(self) -> None:
        """Notes each task's memory, and moves the tasks that share cores to those that are not pinned now."""
        tree, self._surveyed = ProcessTree(), time.monotonic()
        for run in self.running:
            pids = [run.process.pid, *tree.below(run.process.pid)]
            run.peak_bytes = max(run.peak_bytes, private_bytes(pids))
            run.dump_if_overdue(hangs.patience(self._durations.seconds(run.task)), pids[1:])
            if not run.task.needs.pinned:
                confine(pids, self._machine.shared_cores)

    def _interrupt(self) -> None:
        for run in self.running:
            with suppress(ProcessLookupError):
                os.killpg(run.process.pid, signal.SIGINT)
        for run in self.running:
            run.process.wait()
