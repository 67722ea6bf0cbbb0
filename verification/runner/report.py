"""What a run prints, and the tables that it leaves under `target/tests`."""

import os
import time
from collections import Counter

from . import tables
from .task import OUTPUT, ROOT, Ending

TASKS = OUTPUT / "tasks.tsv"
TESTS = OUTPUT / "tests.tsv"

LOG_LINES = 300
NAMED_FAILURES = 10


class Report:
    def __init__(self) -> None:
        self.endings: list[Ending] = []
        self._started = time.monotonic()

    def add(self, ending: Ending, running: list[str], waiting: int) -> None:
        self.endings.append(ending)
        task, usage = ending.task, ending.usage
        left = ", ".join(running) if 0 < len(running) <= 3 else len(running)
        print(
            f"{self._clock()}  {'FAILED' if ending.problem else 'ok':6} {task.name:44} {usage.seconds:4.0f} s, "
            f"{usage.cpu_seconds:4.0f} s of CPU, {len(ending.results):3} tests   (running: {left}; waiting: {waiting})"
        )
        if usage.seconds:
            _print_evidence(ending)
        self._write_tables()

    def close(self) -> bool:
        """Whether all went well."""
        failed = [ending for ending in self.endings if ending.problem]
        for ending in failed:
            print(f"FAILED {ending.task.name}: {ending.problem}")
            tests = [result.test for result in ending.results if result.state == "failed"]
            for test in tests[:NAMED_FAILURES] if ending.usage.seconds else []:
                print(f"    {test}")
        counts = Counter(result.state for ending in self.endings for result in ending.results)
        cpu_seconds = sum(ending.usage.cpu_seconds for ending in self.endings)
        print(
            f"{len(self.endings)} tasks took {self._clock().strip()} and {cpu_seconds:,.0f} s of CPU. "
            f"Skipped or expected to fail: {counts['skipped']}. The times are in {OUTPUT.relative_to(ROOT)}/*.tsv."
        )
        print(f"{counts['passed']} passed, {counts['failed']} failed")
        return not failed and counts.total() > 0

    def _clock(self) -> str:
        return "{:2}:{:02}".format(*divmod(round(time.monotonic() - self._started), 60))

    def _write_tables(self) -> None:
        """Anew after each task, so that a run that is cut short leaves them too."""
        endings = sorted(self.endings, key=lambda ending: ending.task.name)
        tables.write(
            TASKS,
            ["task", "state", "start", "seconds", "cpu_seconds", "cores", "cores_asked", "gib", "gib_asked", "pinned"],
            map(_task_row, endings),
        )
        tables.write(
            TESTS,
            ["task", "test", "state", "seconds"],
            ([each.task.name, one.test, one.state, f"{one.seconds:.2f}"] for each in endings for one in each.results),
        )


def _print_evidence(ending: Ending) -> None:
    """The fuzzer's findings are printed whole where the folder may not outlast the run."""
    task = ending.task
    if ending.problem:
        lines = task.log.read_text(errors="replace").splitlines()
        print(f"---- {task.name}: {ending.problem}. The end of {task.log.relative_to(ROOT)}:")
        print(*lines[-LOG_LINES:], f"---- end of {task.name}", sep="\n")
    findings = sorted(task.findings.glob("*.dml"))
    for file in findings:
        # Each run has a hundred needless refusals, which matter only if they are too many.
        if ending.problem or (os.environ.get("CI") and not file.name.startswith("needless")):
            print(f"---- the fuzzer's finding {file.relative_to(ROOT)}:\n{file.read_text().rstrip()}")
    if findings:
        print(f"       The fuzzer's findings, {len(findings)} in all, are in {task.findings.relative_to(ROOT)}.")


def _task_row(ending: Ending) -> list[str]:
    needs, usage = ending.task.needs, ending.usage
    cores = usage.cpu_seconds / usage.seconds if usage.seconds else 0
    figures = usage.start, usage.seconds, usage.cpu_seconds, cores, needs.cores, usage.gib, needs.gib
    state = "failed" if ending.problem else "passed"
    return [ending.task.name, state, *(f"{each:.1f}" for each in figures), "yes" if needs.pinned else "no"]
