"""What the queue runs, and what comes of it."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

ROOT = Path(__file__).resolve().parents[2]
OUTPUT = ROOT / "target" / "tests"


@dataclass(frozen=True)
class Needs:
    cores: float  # that it keeps busy on average or, if it is pinned, that it has to itself
    gib: float  # at its peak
    pinned: bool = False  # for tests with deadlines, elections or leases, which a busy neighbour could fail


@dataclass(frozen=True)
class Result:
    test: str
    state: Literal["passed", "failed", "skipped"]
    seconds: float = 0


@dataclass(frozen=True, eq=False)
class Task:
    name: str
    needs: Needs
    command: Sequence[str | Path]
    cwd: Path = ROOT
    environment: dict[str, str] = field(default_factory=dict)
    after: Sequence[str] = ()  # the tasks that must have passed first
    # What it was given to run. It fails unless `results` then accounts for each.
    tests: Sequence[str] = ()
    # Without this, the task is one test that passes by its exit code, or no test if it only prepares others.
    results: Callable[[], list[Result]] | None = None
    # The tasks that can be made only once this one has ended.
    successors: Callable[[], list["Task"]] = list
    # Whether its command becomes a JVM, whose threads are dumped if it runs far longer than usual.
    is_jvm: bool = False

    @property
    def prepares(self) -> bool:
        return not self.tests

    @property
    def folder(self) -> Path:
        return folder_of(self.name)

    @property
    def log(self) -> Path:
        return self.folder / "output.log"

    @property
    def findings(self) -> Path:
        return self.folder / "findings"


@dataclass(frozen=True)
class Usage:
    start: float = 0  # in seconds since the queue began
    seconds: float = 0
    cpu_seconds: float = 0
    gib: float = 0


@dataclass(frozen=True)
class Ending:
    task: Task
    usage: Usage
    results: list[Result]
    problem: str = ""  # why it failed, if it did

    @staticmethod
    def of(task: Task, usage: Usage, status: int) -> "Ending":
        """A task that fails always has a result that says so."""
        if task.results:
            results = task.results()
        else:
            results = [Result(test, "failed" if status else "passed", usage.seconds) for test in task.tests]
        # A Java task is given classes, and each of its results is named `class#method`.
        reported = {name for result in results for name in (result.test, result.test.partition("#")[0])}
        missing = [test for test in task.tests if test not in reported]
        results += [Result(test, "failed") for test in missing]
        if status and not any(result.state == "failed" for result in results):
            results.append(Result(task.name, "failed"))
        problems = [f"exit code {status}"] if status else []
        problems += [f"{len(missing)} of its tests gave no result"] if missing else []
        if not problems and any(result.state == "failed" for result in results):
            problems.append("a test failed")
        return Ending(task, usage, results, ", and ".join(problems))

    @staticmethod
    def unrun(task: Task, problem: str) -> "Ending":
        results = [Result(test, "failed") for test in task.tests or [task.name]]
        return Ending(task, Usage(), results, problem)


def folder_of(task: str) -> Path:
    return OUTPUT / task


def is_within(name: str, wanted: str) -> bool:
    """Names are paths: `java/site` takes in `java/site/store`."""
    return f"{name}/".startswith(f"{wanted}/")
