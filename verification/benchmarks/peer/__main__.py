"""Runs a burst of the benchmark's mix on federated SystemDS, and reports its jobs per hour.

Its data is in memory before the clock starts. Only right answers count. It has no TLS, gate, log or accuracy check.
"""

import argparse
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

from ..burst.jobs import KINDS
from ..burst.mixes import mix
from ..burst.pooled import pooled_batch
from ...harness import systemds
from ...harness.command import ROOT
from ...harness.measurement import loans_and_scratch, measurement_parser
from .burst import Burst, datasets_of, run_burst
from .setting import Setting
from .workers import Workers, shaper_command

# The second was a close second on 8 cores, and can use more of a larger machine.
CONTENDERS = [Setting(), Setting(blas="none", threads=0)]


def parse_options() -> argparse.Namespace:
    parser = measurement_parser("peer", __doc__)
    add = parser.add_argument
    add("--iterations", type=int, default=300)
    add("--jobs", type=int, default=20)
    add("--kinds", choices=KINDS, nargs="+", default=KINDS, help="leave the burst's other jobs out")
    add("--settings", type=Setting.parse, nargs="+", default=CONTENDERS, metavar="NAME=VALUE,...", help="a burst each")
    add("--timeout", type=float, default=7200, metavar="SECONDS", help="for each burst")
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


def summary(burst: Burst) -> str:
    verdicts = Counter(run.verdict for run in burst.runs)
    ends = {run.kind: run.ended for run in sorted(burst.runs, key=lambda run: run.ended)}
    parts = [
        ", ".join(f"{count} {verdict}" for verdict, count in verdicts.items()),
        "last " + ", ".join(f"{kind} {seconds:.1f} s" for kind, seconds in ends.items()),
        f"cores {burst.busy:.0%} busy",
        f"{burst.jobs_per_hour:.0f} jobs an hour" if burst.jobs_per_hour else "no rate",
    ]
    return "; ".join(parts)


def main() -> None:
    options = parse_options()
    if not systemds.java_17():
        sys.exit("SystemDS needs Java 17: set JAVA_17_HOME")
    enter_private_network()
    with loans_and_scratch(options) as (data, scratch):
        folder = (options.dir or scratch / "run").resolve()
        folder.mkdir(parents=True)
        jobs = [arrival.job for arrival in mix("burst", options.seed, options.jobs, options.iterations)]
        answers = dict(zip(jobs, pooled_batch(data, jobs, reuse=True).answers))
        answers = {job: answer for job, answer in answers.items() if job.kind in options.kinds}
        workers = Workers.prepare(data, folder, sorted(set().union(*map(datasets_of, options.settings))))
        print(f"SystemDS: {len(answers)} jobs, {options.rows} rows, {options.iterations} iterations", flush=True)
        for number, setting in enumerate(options.settings):
            burst = run_burst(workers, setting, answers, folder / f"burst-{number}", options.timeout)
            print(f"{setting}: {summary(burst)}", flush=True)


if __name__ == "__main__":
    main()
