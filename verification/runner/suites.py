"""From the names that `bin/test` is given to the first tasks of its queue."""

import sys

from . import java, pytests
from .durations import Durations
from .task import ROOT, Needs, Task, is_within

# Two cores have time for the Java tasks that cost less than this, and for one small cluster.
QUICK_CPU_SECONDS = 60
QUICK_ON_A_CLUSTER = "core/small"

# Most of a scenario is waiting out the real 30 s and 120 s. A small machine has time for the first few.
SCENARIOS = ["lender-outage", "coordinator-disks", "site-paused"]
FURTHER_SCENARIOS = "random waits mid-loop leader-lost resumed late-replies site-disks memory site-killed site-rot crowd joined-fits".split()
CORES_FOR_ALL_SCENARIOS = 16
SCENARIO_NEEDS = Needs(4, 9, pinned=True)
# It waits for nothing but its jobs, and they have only so long.
CROWD_NEEDS = Needs(6, 13, pinned=True)


def names() -> list[str]:
    return ["lint", "java", *pytests.suites(), "faults", "demo"]


def quick(durations: Durations) -> list[str]:
    """The tasks that run when none is named. A new task is among them until it has been timed."""
    cheap = [task.name for task in java.tasks() if durations.cpu_seconds(task) < QUICK_CPU_SECONDS]
    return [*cheap, QUICK_ON_A_CLUSTER]


def left_out(wanted: list[str], cores: int) -> list[str]:
    """The scenarios that a small machine runs only if they are named."""
    if "faults" not in wanted or cores >= CORES_FOR_ALL_SCENARIOS:
        return []
    return [task for name in FURTHER_SCENARIOS if (task := f"faults/{name}") not in wanted]


def first_tasks(wanted: list[str], cores: int, sizes: list[str], options: list[str]) -> list[Task]:
    """Sizes go to pytest, and other options to pytest and to the promise checker."""

    def is_wanted(task: str) -> bool:
        return any(is_within(task, each) for each in wanted) and task not in left_out(wanted, cores)

    suites = {each.partition("/")[0] for each in wanted}
    known = [
        Task("lint", Needs(1, 1), [ROOT / "bin" / "lint"], tests=["ruff and mypy"]),
        Task("demo", Needs(4, 8), [ROOT / "bin" / "larkspur", "demo"], after=["build"], tests=["the demo"]),
        *java.tasks(),
        *(_scenario(name, options) for name in SCENARIOS + FURTHER_SCENARIOS),
    ]
    return [
        *([_build(suites)] if suites != {"lint"} else []),
        *(pytests.listing_task(suite, sizes + options, is_wanted) for suite in pytests.suites() if suite in suites),
        *(task for task in known if is_wanted(task.name)),
    ]


def _build(suites: set[str]) -> Task:
    if "java" in suites:
        script, *args = "prepare-tests", "java"
    else:
        script, *args = ["build-spark"] if "workers" in suites else ["larkspur", "--version"]
    return Task("build", Needs(2, 3), [str(ROOT / "bin" / script), *args])


def _scenario(name: str, options: list[str]) -> Task:
    command = [sys.executable, "-m", "verification.faults", name, "--size", "small", "--faults", "12", *options]
    needs = CROWD_NEEDS if name == "crowd" else SCENARIO_NEEDS
    return Task(f"faults/{name}", needs, command, after=["build"], tests=[f"the scenario {name}"])
