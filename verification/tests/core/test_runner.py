"""The queue behind bin/test, on tasks that stand in for tests."""

import json
import os
import signal
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from ...differential.campaign import Session
from ...differential.verdict import Kind, Verdict
from ...runner import hangs, java, report, task
from ...runner.durations import Durations
from ...runner.machine import Machine, allowed_cores
from ...runner.schedule import Queue
from ...runner.task import ROOT, Needs, Result, Task

on_linux = pytest.mark.skipif(sys.platform != "linux", reason="only Linux pins and adopts processes")


@pytest.fixture(autouse=True)
def output(tmp_path, monkeypatch):
    monkeypatch.setattr(task, "OUTPUT", tmp_path)
    for name, path in {"ROOT": "", "OUTPUT": "", "TASKS": "tasks.tsv", "TESTS": "tests.tsv"}.items():
        monkeypatch.setattr(report, name, tmp_path / path)


def shell(name, script="true", cores=1, gib=1, pinned=False, **more):
    return Task(name, Needs(cores, gib, pinned), ["sh", "-c", script], **({"tests": [name]} | more))


def recorded(**seconds):
    return Durations({name: {"seconds": time, "cores": 3, "gib": 4} for name, time in seconds.items()})


def run(tasks, **seconds):
    """The memory is that of one task, so they run in turn."""
    return {each.task.name: each for each in Queue(Machine(allowed_cores(), 1), tasks, recorded(**seconds)).run()}


def printed(endings, capsys):
    lines = report.Report()
    for ending in endings.values():
        lines.add(ending, [], 0)
    return lines.close(), capsys.readouterr().out


def test_a_pinned_task_shares_its_cores_with_no_other():
    machine = Machine(set(range(10, 22)), gib=100)
    first, second, third = (shell(name, cores=4, pinned=True) for name in "abc")
    busy = shell("busy")
    for each in (busy, first, second):
        assert machine.has_room_for(each)
        machine.admit(each)

    assert sorted(core for each in (busy, first, second) for core in machine.cores_of(each)) == list(range(10, 22))
    assert not machine.has_room_for(third) and not machine.has_room_for(shell("d", pinned=True))
    machine.release(first)
    assert len(machine.cores_of(busy)) == 8 and machine.has_room_for(third)


def test_a_small_machine_runs_a_large_task_alone():
    machine, large = Machine({0, 1}, gib=4), shell("large", cores=8, gib=16, pinned=True)
    assert machine.has_room_for(large)
    machine.admit(large)
    assert machine.cores_of(large) == {0, 1} and not machine.has_room_for(shell("small"))


def test_preparation_goes_first_and_then_the_longest_and_new_tasks_are_taken_for_long():
    listing = shell("list", tests=[], successors=lambda: [shell("long")])
    tasks = [shell("short"), shell("new"), listing]
    assert list(run(tasks, short=5, long=900)) == ["list", "long", "new", "short"]


def test_what_a_task_was_seen_to_use_sizes_it_unless_it_is_pinned():
    assert recorded(a=9).sized(shell("a")).needs == Needs(3, 5)
    assert recorded(a=9).sized(shell("a", cores=4, pinned=True)).needs == Needs(4, 1, pinned=True)


def test_a_test_that_gives_no_result_fails_though_its_task_exits_well(capsys):
    lossy = shell("lossy", tests=["p.ATest", "p.BTest"], results=lambda: [Result("p.ATest#works()", "passed")])
    passed, text = printed(run([lossy]), capsys)
    assert not passed and "    p.BTest\n" in text and text.endswith("\n1 passed, 1 failed\n")


def test_a_task_that_fails_after_its_tests_have_passed_fails_the_run(capsys):
    crash = shell("crash", "echo the reason; exit 3", results=lambda: [Result("crash", "passed")])
    passed, text = printed(run([crash]), capsys)
    assert not passed and "the reason" in text and text.endswith("\n1 passed, 1 failed\n")


def test_what_a_failed_build_holds_up_counts_as_failed_and_the_rest_runs(capsys):
    tasks = [shell("build", "false", tests=[]), shell("built", after=["build"]), shell("lint")]
    passed, text = printed(run(tasks), capsys)
    assert not passed and text.endswith("\n1 passed, 2 failed\n")


@on_linux
def test_a_detached_process_counts_as_the_tasks_and_does_not_outlive_it(tmp_path):
    node = "import os, time\nwhile time.process_time() < 0.5: pass\nprint(os.getpid(), flush=True)\ntime.sleep(600)"
    script = f"(setsid {sys.executable} -c '{node}' >pid &); until [ -s pid ]; do sleep 0.1; done"
    ending = run([shell("cluster", script, cwd=tmp_path)])["cluster"]
    assert ending.usage.cpu_seconds >= 0.5
    with pytest.raises(ProcessLookupError):
        os.kill(int((tmp_path / "pid").read_text()), 0)


@on_linux
def test_a_jvm_that_hangs_shows_its_virtual_threads(tmp_path, capsys, monkeypatch):
    (tmp_path / "Stuck.java").write_text("""
        void main() throws Exception {
            var begun = new Semaphore(0);
            Thread.ofVirtual().name("forgotten").start(() -> { begun.release(); new Semaphore(0).acquireUninterruptibly(); });
            begun.acquire();
            Files.createFile(Path.of("stuck"));
            Thread.sleep(Duration.ofMinutes(10));
        }""")

    def dump_and_end(pid, file, dump=hangs.dump_threads):
        stacks = dump(pid, file)
        os.kill(pid, signal.SIGKILL)
        return stacks

    monkeypatch.setattr(hangs, "dump_threads", dump_and_end)
    monkeypatch.setattr(hangs, "patience", lambda _: 0 if (tmp_path / "stuck").exists() else 600)
    run([shell("stuck-task", 'exec "$JAVA_HOME/bin/java" Stuck.java', cwd=tmp_path, is_jvm=True)])
    assert '"forgotten" virtual' in capsys.readouterr().out


def test_every_finding_is_kept_and_ci_prints_the_wrong_ones(capsys, monkeypatch):
    monkeypatch.setenv("CI", "true")
    endings = run([shell("fuzz")])
    session = Session(Path(), {}, endings["fuzz"].task.findings)
    wrong = Verdict(Kind.WRONG, True, "off\nin line 1")
    assert session.trial("loops-6", "x = 3", Verdict(Kind.NEEDLESS, True, "refused")).file.exists()
    for each in (session, replace(session, force={"loops": "predict"})):
        each.trial("loops-7", "x = 1", wrong)
    assert session.trial("loops-8", "x = 2", Verdict(Kind.RIGHT, True, "")).file is None

    passed, text = printed(endings, capsys)
    assert passed and text.count("# in line 1\n") == text.count("\nx = 1\n") == 2
    assert "x = 3" not in text


def test_each_java_test_class_is_in_one_task():
    on_disk = sorted(file.stem for file in ROOT.glob("*/src/test/java/**/*Test.java"))
    queued = [test.rpartition(".")[2] for each in java.tasks() for test in each.tests]
    assert on_disk and sorted(name for name in queued if name.endswith("Test")) == on_disk


def test_the_groups_of_a_suite_hold_each_of_its_tests_once(tmp_path):
    def collected(*options):
        command = [sys.executable, "-m", "pytest", "verification/tests/joined", "--collect-only", "-q", *options]
        lines = subprocess.check_output(command, cwd=ROOT, text=True).splitlines()
        return [line for line in lines if "::" in line]

    whole = collected(f"--list-to={tmp_path / 'tests.json'}")
    groups = set(json.loads((tmp_path / "tests.json").read_text())["groups"].values())
    assert len(groups) > 1
    assert sorted(test for group in groups for test in collected(f"--group={group}")) == sorted(whole)
