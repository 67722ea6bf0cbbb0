"""Runs a mix of scripts on a fresh local cluster, checks every answer, and times the pooled batch beside it."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path

import numpy as np

from ...harness.cluster import Cluster, running_cluster
from ...harness.command import CommandFailed
from ...harness.data import LoanData
from ...tests.privacy.approvals import admitting_only, approve_all
from . import figures, timeline
from .burst import run_burst
from .jobs import Job, Pca, Ridge
from .lenders import DealtBook, deal_to_lenders
from .means import MEAN, Means
from .mixes import CLEANED, FITS, MISSING_SHARE, MIXES, mix
from .plot import plot_of_waits
from .pooled import pooled_batch
from .scripts import submission
from .tape import TooFewRows, on_tape

GATE_ROWS = 50
TROUBLES_SHOWN = 10


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="larkspur bench", description=__doc__)
    add = parser.add_argument
    add("--rows", type=int, default=2_100_000, help="the stand-in has 2100000, and the mixes need about 200000")
    add("--seed", type=int, default=1, help="decides the data and the jobs")
    add("--book", choices=("dense", "tape"), help="default: the tape, which is like real loans, with --approved")
    add("--caps", choices=("own", "agreed"), default="own", help="on the tape: each job draws its caps, or all agree")
    add("--mix", choices=(*MIXES, CLEANED, FITS), default="burst")
    add("--jobs", type=int, help="default: 200, but 80 for the descent mix and 30 for the fits")
    add("--iterations", type=int, default=300, help="of each logistic job")
    add("--coordinators", type=int, default=3)
    add("--lenders", type=int, help="deal the rows evenly to so many; default: 14 uneven ones, and 3 partners")
    add("--approved", action="store_true", help="approve each job's script first, and let the sites admit no other")
    add("--force", action="append", default=[], metavar="CHOICE=ALTERNATIVE", help="for every job, such as loops=step")
    add("--kill", choices=("largest-lender", "leader"), help="kill this node midway, and start it again")
    add("--at-peak", action="store_true", help="kill it once every job is accepted, when the leader holds the most")
    add("--means", action="store_true", help="ask for a mean each second meanwhile, and time those too")
    add("--timeout", type=float, default=3600, metavar="SECONDS", help="a job that takes longer counts as failed")
    add("--json", type=Path, metavar="FILE", help="write all the figures there, with every job's wait")
    add("--plot", type=Path, metavar="FILE.svg", help="draw every job's wait there")
    add("--data", type=Path, metavar="FOLDER", help="keep the data there, and reuse it if rows and seed are the same")
    add("--dir", type=Path, metavar="RUN", help="run the cluster in this new folder, and keep its logs")
    # Saves the time of the pooled batch, which was not measured as a gain. Off because an earlier run's time may come
    # from a machine under other load. Turn it on to compare builds on the same data. See journal/0047.
    add("--skip-pooled", action="store_true", help="take the pooled answers and time from an earlier run in --data")
    options = parser.parse_args()
    if not options.book:
        needs_dense = options.mix == CLEANED or options.lenders is not None
        options.book, options.approved = ("dense", options.approved) if needs_dense else ("tape", True)
    options.jobs = options.jobs or {"descent": 80, FITS: 30}.get(options.mix, 200)
    if options.jobs < 3 or options.iterations < 1:
        parser.error("it takes at least 3 jobs and 1 iteration")
    if options.book == "tape" and options.mix == CLEANED:
        parser.error("on the tape every mix fills gaps, so take another mix")
    if options.lenders is not None and options.lenders < 1:
        parser.error("--lenders takes 1 or more")
    if options.at_peak and not options.kill:
        parser.error("--at-peak needs --kill")
    if options.kill and options.mix == FITS and not options.at_peak:
        parser.error("--kill waits for the middle of a plain descent, so take another mix")
    if not all("=" in each for each in options.force):
        parser.error("--force takes a choice and its alternative, such as loops=step")
    options.force = dict(each.split("=", 1) for each in options.force)
    if options.dir and options.dir.exists() and any(options.dir.iterdir()):
        parser.error(f"{options.dir} is not empty, and the burst must meet a version that no job has touched")
    return options


def fewest_rows_at_gate(data: LoanData, jobs: list[Job]) -> int:
    """A gradient at zero is the same for all who defaulted and for all who did not, so each side counts."""
    lender, label = data["lender"][:, 0].astype(int) - 1, data["defaults"][:, 0].astype(int)
    cohorts = {job.design.cohort for job in jobs if not isinstance(job, Ridge | Pca)}
    side, sides = 2 * lender + label, 2 * (lender.max() + 1)
    return min(np.bincount(side[cohort.mask(data["loans"])], minlength=sides).min() for cohort in cohorts)


def admitting_only_these(cluster: Cluster, jobs: list[Job], folder: Path) -> AbstractContextManager:
    """No logistic fit is approved without --trust-members."""
    print("approving the scripts ...", flush=True)
    scripts, cores = [*map(submission, jobs), MEAN], len(os.sched_getaffinity(0))
    return admitting_only(cluster, approve_all(cluster, scripts, folder, "--trust-members", at_once=cores))


def benchmark(options: argparse.Namespace, scratch: Path) -> dict:
    arrivals = mix(options.mix, options.seed, options.jobs, options.iterations)
    print("generating the data ...", flush=True)
    missing = MISSING_SHARE if options.mix == CLEANED else 0
    folder = options.data or scratch / "data"
    data = LoanData.generate(folder, options.rows, options.seed, missing=missing, book=options.book)
    data = DealtBook(folder, options.lenders) if options.lenders else data
    if options.book == "tape":
        try:
            arrivals = on_tape(arrivals, data, options.seed, options.approved, options.caps == "own")
        except TooFewRows as problem:
            sys.exit(f"larkspur bench: with {options.rows} rows, {problem}")
    jobs = [arrival.job for arrival in arrivals]
    if options.book == "tape":
        columns, lenders = np.mean([(len(job.design.columns), len(job.design.lenders)) for job in jobs], axis=0)
        print(f"on average a job keeps {columns:.0f} columns and {lenders:.1f} lenders", flush=True)
    if options.book == "dense" and fewest_rows_at_gate(data, jobs) < GATE_ROWS:
        sys.exit(f"larkspur bench: {options.rows} rows leave some lender under {GATE_ROWS} defaults in a cohort")
    print("running the pooled batch ...", flush=True)
    pooled = pooled_batch(data, jobs, reuse=options.skip_pooled)
    print("starting the cluster ...", flush=True)
    sites = deal_to_lenders(data, options.lenders, scratch / "lenders") if options.lenders else data.sites
    run = options.dir or scratch / "run"
    with (
        running_cluster(run, sites, coordinators=options.coordinators, analysts=len(jobs) + 1) as cluster,
        admitting_only_these(cluster, jobs, scratch) if options.approved else nullcontext(),
    ):
        print(f"running {len(jobs)} jobs ...", flush=True)
        means = Means(cluster, len(jobs) + 1, data["margins"].mean(), options.timeout) if options.means else None
        burst = run_burst(cluster, arrivals, options.kill, options.timeout, options.force, options.at_peak, means)
        print("auditing the boundary logs ...", flush=True)
        return figures.figures(arrivals, burst, pooled, cluster.failed_audits(), options.rows)


def main() -> int:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="larkspur-bench-") as scratch:
        try:
            result = benchmark(options, Path(scratch))
        except (CommandFailed, subprocess.SubprocessError, OSError) as problem:
            sys.exit(f"larkspur bench: {problem}")
    names = ("book", "mix", "rows", "seed", "jobs", "iterations", "coordinators")
    setting = {name: getattr(options, name) for name in names}
    setting |= {name: value for name in ("lenders", "approved") if (value := getattr(options, name))}
    setting |= options.force | ({"caps": options.caps} if options.book == "tape" else {})
    if options.json:
        options.json.write_text(json.dumps({"setting": setting, **result}, indent=1))
    caption = ", ".join(f"{name} {value}" for name, value in setting.items())
    if options.plot:
        options.plot.write_text(plot_of_waits(result, caption))
    print(*figures.troubles(result)[:TROUBLES_SHOWN], sep="\n")
    print(caption, *timeline.summary(result), *figures.summary(result), sep="\n")
    return 0 if figures.is_clean(result) else 1


if __name__ == "__main__":
    sys.exit(main())
