"""A small run of the main job as real users would run it: on the loan tape, at sites that admit only approved scripts."""

import shutil
from dataclasses import replace

from ...benchmarks.burst import figures
from ...benchmarks.burst.__main__ import admitting_only_these
from ...benchmarks.burst.burst import run_burst
from ...benchmarks.burst.mixes import mix
from ...benchmarks.burst.pooled import pooled_batch
from ...benchmarks.burst.tape import on_tape
from ...harness.cluster import running_cluster
from ...harness.data import LoanData

ROWS, SEED = 60_000, 1
LENDERS = (1, 3)


def test_a_burst_on_the_tape_under_approvals_has_every_answer_right(tmp_path):
    book = LoanData.generate(tmp_path / "data", ROWS, SEED, book="tape")
    arrivals = []
    for arrival in on_tape(mix("burst", SEED, count=10, iterations=30), book, SEED, approved=True):
        # A lender with too few defaults in the cohort is left out, and the other would not answer alone.
        if set(LENDERS) <= set(arrival.job.design.lenders):
            design = replace(arrival.job.design, lenders=LENDERS)
            arrivals.append(replace(arrival, job=replace(arrival.job, design=design)))
    jobs = [arrival.job for arrival in arrivals]
    assert len({job.kind for job in jobs}) == len({repr(job.design.preparation) for job in jobs}) == 3
    for site in book.sites.iterdir():
        if site.name not in {f"lender-{number:02}" for number in LENDERS}:
            shutil.rmtree(site)
    pooled = pooled_batch(book, jobs, reuse=False)

    with running_cluster(tmp_path / "run", book.sites, rtt_ms=1) as cluster, admitting_only_these(cluster, jobs, tmp_path):
        burst = run_burst(cluster, arrivals, kill=None, timeout=1200)
        result = figures.figures(arrivals, burst, pooled, cluster.failed_audits(), ROWS)

    assert figures.is_clean(result), "\n".join(figures.troubles(result))
