"""bin/test [NAME ...] [OPTION ...]

A name is a suite, `all`, or a task as a run prints it, such as core/small or java/site/store.

With no name, the quick tests run: each Java task that takes under a minute of one core, and core/small.

The suites:
  java       formatting, Error Prone and each module's tests
  core       the API, the examples, refusals and deployment, on whole clusters
  accuracy   numerically hard jobs and random scripts, against NumPy
  lint       ruff and mypy
  tools      the Python client and its estimators, the console in Chromium, and the tutorial
  modellers  scripts in many styles, against their pooled runs
  privacy    hostile scripts, and a search of all that leaves the sites
  joined     masked products, while nodes are killed and cut off
  workers    a site on a real Spark master and workers, which are killed, paused and overheard
  known      the README's known issues that need a cluster; each test is expected to fail
  faults     the promises, while nodes are killed, paused and cut off
  demo       bin/larkspur demo

Options:
  --tests             print each task with its tests (for Java, its classes), and run none
  --memory GIB        use no more than this; default: nine tenths of what is free
  --record-durations  copy the last run's times, cores and memory to verification/runner/durations.tsv
Any other goes to pytest, or for `faults` to the promise checker.

It uses the cores that it is allowed, so `taskset -c 0-7 bin/test` keeps to eight. The output is in target/tests.
"""

import argparse
import io
import signal
import sys
from contextlib import closing
from itertools import takewhile

from . import durations, report, suites
from .durations import Durations
from .machine import Machine, allowed_cores, free_gib
from .schedule import Queue
from .task import Ending, Needs, Task, is_within

SIZES = ("--sweep", "--scripts", "--differential")


def main(args: list[str]) -> int:
    names = [name.rstrip("/") for name in takewhile(lambda arg: not arg.startswith("-"), args)]
    own, options = _parser().parse_known_args(args[len(names) :])
    if own.list:
        print(__doc__, end="")
        return 0
    if own.record_durations:
        if not report.TASKS.exists():
            sys.exit("There is no run to take the times from.")
        print(f"Recorded the times of {durations.record(report.TASKS)} tasks.")
        return 0

    wanted = [each for name in names for each in (suites.names() if name == "all" else [name])]
    wanted = wanted or suites.quick(Durations.recorded())
    if unknown := [name for name in wanted if name.partition("/")[0] not in suites.names()]:
        print(f"There is no suite '{unknown[0]}'. Try bin/test --list.", file=sys.stderr)
        return 2
    machine = Machine(allowed_cores(), own.memory or free_gib())
    if omitted := suites.left_out(wanted, len(machine.cores)):
        print(f"On so few cores these run only if they are named: {' '.join(omitted)}", file=sys.stderr)
    sizes = [f"{size}={value}" for size in SIZES if (value := getattr(own, size[2:]))]
    tasks = suites.first_tasks(wanted, len(machine.cores), sizes, options)
    if own.tests:
        return _print_tests(Queue(machine, [task for task in tasks if task.name != "build"], Durations()))
    what = " ".join(wanted) if names else "the quick tests (`bin/test all` runs every suite)"
    print(f"Running {what} on {len(machine.cores)} cores and {machine.gib:.0f} GiB.")
    return _run(Queue(machine, tasks, Durations.recorded()), wanted)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="bin/test", add_help=False, allow_abbrev=False)
    parser.add_argument("--list", "--help", "-h", action="store_true")
    parser.add_argument("--tests", action="store_true")
    parser.add_argument("--memory", type=float)
    parser.add_argument("--record-durations", action="store_true")
    for size in SIZES:
        parser.add_argument(size)
    return parser


def _run(queue: Queue, wanted: list[str]) -> int:
    run = report.Report()
    with closing(queue.run()) as endings:
        for ending in endings:
            run.add(ending, [each.task.name for each in queue.running], len(queue.waiting))
    for name in wanted:
        if not any(is_within(ending.task.name, name) for ending in run.endings):
            problem = f"no test of that name was found. Try bin/test {name.partition('/')[0]} --tests"
            run.add(Ending.unrun(Task(name, Needs(0, 0), []), problem), [], 0)
    return 0 if run.close() else 1


def _print_tests(queue: Queue) -> int:
    failures = [ending for ending in queue.run(only_prepare=True) if ending.problem]
    for ending in failures:
        print(ending.task.log.read_text(errors="replace"), file=sys.stderr)
    for task in sorted(queue.waiting, key=lambda task: task.name):
        for test in task.tests:
            print(task.name, test, sep="\t")
    return 1 if failures else 0


if __name__ == "__main__":
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True, errors="replace")
    for interruption in (signal.SIGINT, signal.SIGTERM):
        signal.signal(interruption, lambda number, _: sys.exit(128 + number))
    sys.exit(main(sys.argv[1:]))
