"""Runs ever larger bursts of the benchmark's mix on federated SystemDS, and reports its best jobs per hour.

Its data is in memory before the clock starts. Only right answers count. It has no TLS, gate, log or accuracy check.
"""

import argparse
import os
import re
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from ..benchmark.jobs import KINDS, Job
from ..benchmark.mixes import mix
from ..benchmark.pooled import pooled_batch
from ..benchmark.scripts import submission
from ..harness import systemds
from ..harness.command import ROOT
from ..harness.data import LoanData
from ..harness.error import TOLERANCE, worst_error
from ..harness.measurement import loans_and_scratch, measurement_parser
from .tuned import tuned_script
from .workers import Workers, shaper_command

# How the jobs are written: tuned by hand in two ways, or just as Larkspur gets them.
SCRIPTS = {
    "gathering": lambda job: (tuned_script(job, gathering=True), {}),
    "resident": lambda job: (tuned_script(job, gathering=False), {}),
    "unchanged": submission,
}


@dataclass(frozen=True)
class Run:
    seconds: float
    verdict: str  # right, wrong, failed or unfinished


def parse_options() -> argparse.Namespace:
    parser = measurement_parser("peer", __doc__)
    add = parser.add_argument
    add("--iterations", type=int, default=300)
    add("--jobs", type=int, nargs="+", default=[20, 40], help="it stops after a burst that does not finish")
    add("--scripts", choices=SCRIPTS, nargs="+", default=["gathering", "resident"], help="the best one counts")
    add("--timeout", type=float, default=900, metavar="SECONDS", help="for each burst")
    add("--memory", type=float, default=0.6, metavar="SHARE", help="of the machine's, for the workers' heaps")
    add("--worker-options", default="", metavar="TEXT", help="as in --worker-options='-lineage reuse_full'")
    add("--dir", type=Path, metavar="RUN", help="work in this new folder, and keep the scripts and logs")
    return parser.parse_args()


def enter_private_network() -> None:
    """A worker listens on every interface and obeys anyone, so it must have no interface but the loopback."""
    if "LARKSPUR_PEER_ISOLATED" not in os.environ:
        systemds.classpath()
        shaper_command()
        unshare = ["unshare", "--net"] + ["--map-root-user"] * (os.geteuid() != 0)
        environment = os.environ | {"LARKSPUR_PEER_ISOLATED": "1", "PYTHONPATH": str(ROOT)}
        os.execvpe("unshare", [*unshare, sys.executable, "-m", __package__, *sys.argv[1:]], environment)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_script(workers: Workers, folder: Path, script: str, args: dict, answer: dict, timeout: float) -> Run:
    def federated(read):
        return workers.federated(args[read[1]] if read[1] else read[2])

    folder.mkdir(parents=True)
    (folder / "script.dml").write_text(re.sub(r'read\((?:\$(\w+)|"(\w+)")\)', federated, script))
    started = time.monotonic()
    try:
        with open(folder / "log", "w") as log:
            command = workers.job_command(folder / "script.dml", args or {"unused": 0})
            subprocess.run(command, stdout=log, stderr=log, cwd=folder, timeout=timeout)
    except subprocess.TimeoutExpired:
        return Run(timeout, "unfinished")
    seconds = time.monotonic() - started
    outputs = {file.stem: systemds.read_output(file) for file in folder.glob("*.mtd")}
    if outputs.keys() != answer.keys():
        return Run(seconds, "failed")
    return Run(seconds, "right" if worst_error(outputs, answer) <= TOLERANCE else "wrong")


def run_burst(options, workers: Workers, style: str, jobs: list[Job], answers: list[dict]) -> list[Run]:
    """On workers that have read their data, and run nothing else."""
    folder = workers.folder / f"{style}-{len(jobs)}"
    scripts = list(map(SCRIPTS[style], jobs))

    def run(number):
        return run_script(workers, folder / f"job-{number}", *scripts[number], answers[number], options.timeout)

    with workers.running(80, 1000, options.memory, options.worker_options.split()):
        loading = "\n".join(f'{name} = read("{name}")\nprint(sum({name}))' for name in datasets_of(style))
        run_script(workers, folder / "loading", loading, {}, {"none": 0}, options.timeout)
        with ThreadPoolExecutor(len(jobs)) as analysts:
            return list(analysts.map(run, range(len(jobs))))


def datasets_of(style: str) -> list[str]:
    return ["margins", "defaults", *(["loans"] if style == "unchanged" else ["design", "codes"])]


def best_rate(options, data: LoanData, workers: Workers, style: str) -> float:
    """Right answers an hour, in the best of the bursts that finished."""
    best = 0.0
    for count in options.jobs:
        jobs = [arrival.job for arrival in mix("burst", options.seed, count, options.iterations)]
        runs = run_burst(options, workers, style, jobs, pooled_batch(data, jobs, reuse=True).answers)
        verdicts = Counter(run.verdict for run in runs)
        longest = {kind: max(run.seconds for job, run in zip(jobs, runs) if job.kind == kind) for kind in KINDS}
        rate = verdicts["right"] / max(longest.values()) * 3600
        counts = ", ".join(f"{n} {verdict}" for verdict, n in verdicts.items())
        waits = ", ".join(f"{kind} {seconds:.0f} s" for kind, seconds in longest.items())
        print(f"{style}, {count} jobs: {counts}; longest {waits}; {rate:.0f} an hour", flush=True)
        if verdicts["unfinished"]:
            break
        best = max(best, rate)
    return best


def main() -> None:
    options = parse_options()
    if not systemds.java_17():
        sys.exit("SystemDS needs Java 17: set JAVA_17_HOME")
    enter_private_network()
    with loans_and_scratch(options) as (data, scratch):
        folder = (options.dir or scratch / "run").resolve()
        folder.mkdir(parents=True)
        workers = Workers.prepare(
            data, folder, sorted({name for each in options.scripts for name in datasets_of(each)})
        )
        print(f"SystemDS on {options.rows} rows, seed {options.seed}, {options.iterations} iterations", flush=True)
        best = max([best_rate(options, data, workers, style) for style in options.scripts])
    print(f"jobs per hour: {best:.0f}" if best else "it finished no burst with a right answer")


if __name__ == "__main__":
    main()
