"""Runs a mix of the benchmark against a running consortium. docs/scale.md goes through the steps."""

import os

# Each core has a process of its own. OpenBLAS reads this when it is loaded.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import argparse
import json
import pickle
import sys
import time
from collections import Counter
from pathlib import Path

from ..burst import figures
from ..burst.answers import pooled_answers
from ..burst.burst import Analysts
from ..burst.cores import Cores
from ..burst.mixes import MIXES, Arrival, mix
from ..burst.tape import TooFewRows, on_tape
from ...harness.cluster import eventually
from ...harness.command import larkspur
from ...harness.data import LoanData
from .deployment import Deployment
from .machines import Machines

BLOCK_ROWS = 192


def parse_options() -> argparse.Namespace:
    drawn = argparse.ArgumentParser(add_help=False)
    drawn.add_argument("--seed", type=int, default=1, help="decides the data and the jobs")
    drawn.add_argument("--mix", choices=MIXES, default="burst")
    drawn.add_argument("--jobs", type=int, default=200)
    drawn.add_argument("--iterations", type=int, default=300, help="of each logistic job")
    common = argparse.ArgumentParser(add_help=False, parents=[drawn])
    common.add_argument("--answers", type=Path, required=True, metavar="FILE", help="the reference answers")
    common.add_argument("--tape", type=Path, metavar="FILE", help="the book is the tape, and these are its jobs")
    parser = argparse.ArgumentParser(prog="python3 -m verification.benchmarks.deployed", description=__doc__)
    steps = parser.add_subparsers(required=True)

    step = steps.add_parser("tape", parents=[drawn], help="fit the jobs to a tape that one machine can hold")
    step.add_argument("out", type=Path, metavar="FILE", help="gets the jobs, for --tape")
    step.add_argument("--rows", type=int, default=2_100_000, help="at most as many as the sites hold")
    step.add_argument("--data", type=Path, required=True, metavar="FOLDER", help="for those rows")
    step.set_defaults(step=fit_to_tape, tape=None)

    step = steps.add_parser("reference", parents=[common], help="compute the answers in NumPy, on one or more machines")
    step.add_argument("--rows", type=int, required=True)
    step.add_argument("--data", type=Path, required=True, metavar="FOLDER", help="for this machine's rows")
    step.add_argument("--machine", type=int, nargs=2, default=(1, 1), metavar=("I", "N"), help="the I-th of N")
    step.add_argument("--runs", type=int, metavar="M", help="the sites hold only the first N of M runs of rows")
    step.add_argument("--meet", default="127.0.0.1:0", metavar="HOST:PORT", help="where the first machine listens")
    step.set_defaults(step=reference)

    step = steps.add_parser(
        "burst", parents=[common], help="submit the jobs, and check them once the answers are there"
    )
    step.add_argument("--cluster", type=Path, required=True, metavar="cluster.json")
    step.add_argument("--only", type=int, nargs="+", metavar="N", help="just these jobs of the mix, counted from 0")
    step.add_argument("--timeout", type=float, default=3600, metavar="SECONDS")
    step.add_argument("--json", type=Path, metavar="FILE", help="write all the figures there, with every job's wait")
    step.set_defaults(step=burst)
    return parser.parse_args()


def pooled_rows(options: argparse.Namespace, book: str, run: tuple[int, int]) -> LoanData:
    data = LoanData(options.data)
    recipe = ["--book", book, "--rows", options.rows, "--seed", options.seed]
    larkspur("generate", *recipe, "--npy", data.pooled, "--slice", *run)
    return data


def fit_to_tape(options: argparse.Namespace, arrivals: list[Arrival]) -> int:
    """What is common enough for the disclosure rules in a small book is so in a larger one."""
    try:
        fitted = on_tape(arrivals, pooled_rows(options, "tape", (1, 1)), options.seed)
    except TooFewRows as problem:
        sys.exit(f"with {options.rows} rows, {problem}")
    options.out.write_bytes(pickle.dumps(fitted))
    return 0


def reference(options: argparse.Namespace, arrivals: list[Arrival]) -> int:
    jobs = [arrival.job for arrival in arrivals]
    run = options.machine[0], options.runs or options.machine[1]
    data = pooled_rows(options, "tape" if options.tape else "dense", run)
    host, port = options.meet.rsplit(":", 1)
    machines = Machines(Cores(data, len(jobs)), *options.machine, (host, int(port)))
    draft = options.answers.with_suffix(".draft")
    draft.write_bytes(pickle.dumps(pooled_answers(machines, jobs, lambda _: BLOCK_ROWS)))
    draft.replace(options.answers)
    return 0


def burst(options: argparse.Namespace, arrivals: list[Arrival]) -> int:
    numbers = options.only or range(len(arrivals))
    if not all(0 <= number < len(arrivals) for number in numbers):
        sys.exit(f"--only takes numbers from 0 to {len(arrivals) - 1}")
    arrivals = [arrivals[number] for number in numbers]
    deployment = Deployment(options.cluster)
    analysts = Analysts(deployment, arrivals)
    before, started = deployment.counters(), time.time()
    outcomes, seconds, _ = analysts.run(options.timeout)
    used = {site: counters - before[site] for site, counters in deployment.counters().items()}
    print(f"the burst took {seconds:.1f} s from {started:.0f}; fetching and checking the answers ...", flush=True)
    analysts.fetch_outputs(outcomes)
    eventually(options.answers.exists, options.timeout, "the reference answers")
    answers = pickle.loads(options.answers.read_bytes())
    result = figures.of_jobs(arrivals, outcomes, [answers[number] for number in numbers])
    result |= {"started": started, "seconds": seconds, "sites": used}
    if options.json:
        options.json.write_text(json.dumps(result, indent=1))
    print(*figures.troubled_jobs(result)[:10], *summary(result), sep="\n")
    return 1 if figures.troubled_jobs(result) else 0


def summary(result: dict) -> list[str]:
    def usage(name: str, used: Counter) -> str:
        return f"{name}: {used['passes']:.0f} passes, {used['scanned_bytes'] / 1e9:.1f} GB scanned, {used['cpu_seconds']:.0f} CPU-s"

    busiest = max(result["sites"], key=lambda site: result["sites"][site]["cpu_seconds"])
    released = sum((job["stats"] or {}).get("bytes_from_sites", 0) for job in result["jobs"])
    return [
        *(
            f"{name}: {row['jobs']} jobs, median {row['median']:.1f} s, p99 {row['p99']:.1f} s, longest {row['longest']:.1f} s"
            for name, row in result["waits"].items()
        ),
        usage(busiest, result["sites"][busiest]),
        usage("all sites", sum(result["sites"].values(), Counter())) + f", {released / 1e6:.0f} MB released",
        f"failed jobs: {sum(result['failures'].values())} {result['failures'] or ''}".rstrip(),
        f"wrong answers: {result['wrong_answers']} (worst error {result['worst_error']:.1e})",
    ]


def arrivals_of(options: argparse.Namespace) -> list[Arrival]:
    if options.tape:
        return pickle.loads(options.tape.read_bytes())
    return mix(options.mix, options.seed, options.jobs, options.iterations)


if __name__ == "__main__":
    chosen = parse_options()
    sys.exit(chosen.step(chosen, arrivals_of(chosen)))
