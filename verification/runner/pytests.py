"""The suites under `verification/tests`. A first task installs what a suite needs and lists its tests, by group."""

import json
from collections import defaultdict
from collections.abc import Callable
from xml.etree import ElementTree

from ..tests.groups import needs_of
from .junit import results_in
from .task import ROOT, Needs, Task, folder_of


def suites() -> list[str]:
    """Every folder that holds tests."""
    tests = ROOT / "verification" / "tests"
    return sorted({file.relative_to(tests).parts[0] for file in tests.rglob("test_*.py")})


def listing_task(suite: str, options: list[str], is_wanted: Callable[[str], bool]) -> Task:
    name = f"list/{suite}"
    listing, report = folder_of(name) / "tests.json", folder_of(name) / "junit.xml"

    def successors() -> list[Task]:
        if not listing.exists():
            return []
        listed = json.loads(listing.read_text())
        groups: dict[str, list[str]] = defaultdict(list)
        for test, group in listed["groups"].items():
            groups[group].append(test)
        made = (_task(suite, group, tests, listed["python"], options) for group, tests in groups.items())
        return [task for task in made if is_wanted(task.name)]

    # Its results are the files that fail or skip when they are imported. The others still run.
    command = [str(ROOT / "bin" / "prepare-tests"), "pytest", suite, "--collect-only", "-qq", f"--list-to={listing}"]
    command += [f"--junitxml={report}", *options]
    return Task(name, Needs(0.25, 0.5), command, results=lambda: results_in(report, _name_of), successors=successors)


def _task(suite: str, group: str, tests: list[str], python: str, options: list[str]) -> Task:
    name = f"{suite}/{group}"
    report = folder_of(name) / "junit.xml"
    files = dict.fromkeys(f"verification/{test.partition('::')[0]}" for test in tests)
    pytest = [python, "-m", "pytest", *files, f"--group={group}", f"--junitxml={report}"]
    # Outside the checkout, as a user's files are. What a task that fails leaves there explains the failure.
    script = """
        scratch=$(mktemp -d -t larkspur-tests-XXXXXX)
        if "$@" "--basetemp=$scratch/t"; then rm -rf "$scratch"; else echo "Its files are in $scratch." && exit 1; fi"""
    needs = needs_of(suite, group)
    # Only tests with deadlines gain from nodes that have warmed up. For the others it is most of the work.
    warm_up = {} if needs.pinned else {"LARKSPUR_WARM_UP": "off"}
    return Task(
        name,
        needs,
        ["bash", "-c", script, "bash", *pytest, "-p", "no:cacheprovider", *options],
        environment={"LARKSPUR_PYTHON": python} | warm_up,
        after=["build"],
        tests=tests,
        results=lambda: results_in(report, _name_of),
    )


def _name_of(case: ElementTree.Element) -> str:
    """`verification/conftest.py` notes each test's id, which the XML's own names do not give back."""
    noted = case.find("properties/property[@name='id']")
    return case.get("name", "") if noted is None else noted.get("value", "")
