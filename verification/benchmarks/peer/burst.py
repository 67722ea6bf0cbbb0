"""One burst on fresh workers: a SystemDS process for each job, so many at a time."""

import re
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from ..burst.jobs import Job, Logistic
from ..burst.scripts import submission
from ..burst.usage import machine_seconds
from ...harness import systemds
from ...harness.error import TOLERANCE, worst_error
from .setting import CORES, Setting
from .tuned import tuned_script
from .workers import Workers

LOADING_SECONDS = 900
POLL_SECONDS = 1


@dataclass(frozen=True)
class Run:
    kind: str
    ended: float  # seconds after the burst's start
    verdict: str  # right, wrong, failed or unfinished


@dataclass(frozen=True)
class Burst:
    runs: list[Run]
    busy: float  # the share of the machine's processor time that was used

    @property
    def jobs_per_hour(self) -> float | None:
        """None unless every answer is right: the jobs that fail are the long ones, and would flatter the rest."""
        if any(run.verdict != "right" for run in self.runs):
            return None
        return len(self.runs) / max(run.ended for run in self.runs) * 3600


def datasets_of(setting: Setting) -> list[str]:
    return ["margins", "defaults", *(["loans"] if setting.scripts == "unchanged" else ["design", "codes"])]


def run_burst(workers: Workers, setting: Setting, answers: dict[Job, dict], folder: Path, timeout: float) -> Burst:
    """The clock starts once the workers have read their data."""

    def execute(name: str, script: str, args: dict, deadline: float) -> bool:
        file = folder / name / "script.dml"
        file.parent.mkdir()
        file.write_text(_federated(script, args, workers))
        command = workers.job_command(file, args or {"unused": 0}, setting)
        return _ends(command, file.parent, lambda: alive() and time.monotonic() < deadline)

    def run(number: int, job: Job) -> Run:
        name = f"{job.kind}-{number}"
        script, args = submission(job) if setting.scripts == "unchanged" else (tuned_script(job, setting), {})
        in_time = execute(name, script, args, started + timeout)
        ended = time.monotonic() - started
        return Run(job.kind, ended, _verdict(folder / name, answers[job]) if in_time else "unfinished")

    iterations = max((job.iterations for job in answers if isinstance(job, Logistic)), default=0)
    at_once = setting.logistic_at_once or workers.room_for_logistic_jobs(setting, iterations)
    folder.mkdir()
    with workers.running(setting, folder) as alive:
        loading = "\n".join(f'{name} = read("{name}")\nprint(sum({name}))' for name in datasets_of(setting))
        execute("loading", loading, {}, time.monotonic() + LOADING_SECONDS)
        started, used = time.monotonic(), machine_seconds()
        with ThreadPoolExecutor(at_once) as long, ThreadPoolExecutor(setting.others_at_once) as short:
            pools = [long if isinstance(job, Logistic) else short for job in answers]
            queued = [pool.submit(run, number, job) for number, (pool, job) in enumerate(zip(pools, answers))]
        busy = (machine_seconds() - used) / (time.monotonic() - started) / CORES
    return Burst([each.result() for each in queued], busy)


def _federated(script: str, args: dict, workers: Workers) -> str:
    def federated(read: re.Match) -> str:
        return workers.federated(args[read[1]] if read[1] else read[2])

    return re.sub(r'read\((?:\$(\w+)|"(\w+)")\)', federated, script)


def _ends(command: list, folder: Path, hopeful: Callable[[], bool]) -> bool:
    """A job whose worker has died hangs, so it is stopped once there is no hope."""
    with open(folder / "log", "w") as log, subprocess.Popen(command, stdout=log, stderr=log, cwd=folder) as job:
        while hopeful():
            with suppress(subprocess.TimeoutExpired):
                job.wait(POLL_SECONDS)
                return True
        job.kill()
        return False


def _verdict(folder: Path, answer: dict) -> str:
    """It exits 0 even when the script fails."""
    outputs = {file.stem: systemds.read_output(file) for file in folder.glob("*.mtd")}
    if outputs.keys() != answer.keys():
        return "failed"
    return "right" if worst_error(outputs, answer) <= TOLERANCE else "wrong"
