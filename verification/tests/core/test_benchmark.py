"""The benchmark must be the job that journal/0001 defines, and its referee must be right."""

import hashlib
import shutil
import socket
import subprocess
import sys
from collections import Counter
from dataclasses import replace
from random import Random

import numpy as np
import pytest

from ...benchmarks.burst import figures
from ...benchmarks.burst.burst import run_burst
from ...benchmarks.burst.cohorts import Cohort, shared_cohorts
from ...benchmarks.burst.jobs import LineSearch, Logistic, Newton, Pca, Ridge
from ...benchmarks.burst.lenders import DATASETS, DealtBook, deal_to_lenders
from ...benchmarks.burst.means import Means
from ...benchmarks.burst.mixes import CLEANED, FITS, MISSING_SHARE, MIXES, mix
from ...benchmarks.burst.plot import plot_of_waits
from ...benchmarks.burst.pooled import pooled_batch
from ...benchmarks.burst.scripts import submission
from ...benchmarks.burst.tape import on_tape
from ...harness.cluster import running_cluster
from ...harness.command import ROOT
from ...harness.data import LoanData
from ...harness.error import worst_error
from .. import references


@pytest.mark.parametrize("name", ["burst", "unshared", "staggered"])
def test_a_mix_is_80_cg_40_pca_and_80_distinct_logistic_jobs_of_300_columns_or_more(name, seed):
    jobs = [arrival.job for arrival in mix(name, seed, 200, 300)]

    assert Counter(job.kind for job in jobs) == {"cg": 80, "pca": 40, "logistic": 80}
    assert len({(job.step, job.reg) for job in jobs if isinstance(job, Logistic)}) == 80
    assert len({job.design.ranges for job in jobs}) == 200
    assert all(300 <= len(set(job.design.columns)) and max(job.design.columns) < 360 for job in jobs)
    cohorts = len({job.design.cohort for job in jobs})
    assert cohorts == 200 if name == "unshared" else 15 <= cohorts <= 20


def test_the_mixes_are_frozen():
    text = repr([(submission(each.job), each.at) for name in MIXES for each in mix(name, 1, 200, 300)])
    assert (
        hashlib.sha256(text.encode()).hexdigest()[:16] == "778fae96277c1ded"
    ), "figures would no longer compare with the baseline's"


def test_cohorts_run_from_all_rows_to_a_tenth_each_on_its_own_column(book, seed):
    cohorts = shared_cohorts(Random(seed))
    shares = [cohort.mask(book["loans"]).mean() for cohort in cohorts]

    assert shares == pytest.approx(np.linspace(1, 0.1, 20), abs=0.025)
    assert len({cohort.conditions[0][0] for cohort in cohorts[1:]}) == 19


def plain_numpy(job, book) -> dict:
    inside = job.design.cohort.mask(book["loans"])
    x = book["loans"][:, job.design.columns]
    if job.design.cleaned:
        x = np.where(np.isnan(x), np.nanmean(x, axis=0), x)
        means, reach = x.mean(axis=0), 3 * x.std(axis=0, ddof=1)
        x = np.clip(x, means - reach, means + reach)
    if preparation := job.design.preparation:
        named = np.isin(book["lender"][:, 0], job.design.lenders)
        x = np.log1p(x) if preparation.tail == "log" else np.minimum(x, np.take(preparation.caps, job.design.columns))
        x = np.where(np.isnan(x), np.nanmean(x[named], axis=0) if preparation.fill == "mean" else 0, x)
        inside &= named
    x = x[inside]
    x = references.standardize(x) if job.design.standardized else x
    x = references.with_ones(x) if job.design.intercept else x
    match job:
        case Ridge():
            return {"beta": references.ridge(x, book["margins"][inside], job.reg * len(x))}
        case Pca():
            return references.pca(x, job.k)
        case Logistic():
            method = (job.iterations, job.step, job.reg, job.momentum, job.nesterov, job.decay)
            beta, losses = references.descend(x, book["defaults"][inside], *method)
            return {"beta": beta} | ({"losses": losses} if job.monitored else {})
        case LineSearch():
            method = (job.iterations, job.reg, job.step, job.shrink, job.share)
            return {"beta": references.line_search(x, book["defaults"][inside], *method)}
        case Newton():
            return {"beta": references.newton(x, book["defaults"][inside], job.reg * len(x))[0]}


@pytest.mark.parametrize("name, count, missing", [("burst", 100, 0), (CLEANED, 15, MISSING_SHARE), (FITS, 6, 0)])
def test_the_pooled_batch_agrees_with_one_job_at_a_time(tmp_path, seed, name, count, missing):
    book = LoanData.generate(tmp_path, 8_000, seed, missing=missing)
    assert np.isnan(book["loans"][:, :360]).mean() == pytest.approx(missing, abs=0.005)
    jobs = [arrival.job for arrival in mix(name, seed, count=count, iterations=20)]
    answers = pooled_batch(book, jobs, reuse=False).answers
    errors = [worst_error(answer, plain_numpy(job, book)) for job, answer in zip(jobs, answers, strict=True)]
    assert max(errors) < 1e-11


def test_the_scripts_for_the_tape_and_their_pooled_batch_agree_with_one_job_at_a_time(tmp_path):
    book = LoanData.generate(tmp_path / "data", 12_000, 1, book="tape")
    arrivals = []
    for arrival in mix("burst", 1, count=6, iterations=5):
        # So few rows leave no smaller cohort enough defaults. A strong ridge spares conjugate gradient many iterations.
        job = replace(arrival.job, design=replace(arrival.job.design, cohort=Cohort()))
        arrivals.append(replace(arrival, job=replace(job, reg=100) if isinstance(job, Ridge) else job))
    arrivals = on_tape(arrivals, book, 1)
    jobs = [arrival.job for arrival in arrivals]
    assert len({job.kind for job in jobs}) == len({repr(job.design.preparation) for job in jobs}) == 3

    pooled = pooled_batch(book, jobs, reuse=False)
    answers = pooled.answers
    assert max(worst_error(answer, plain_numpy(job, book)) for job, answer in zip(jobs, answers, strict=True)) < 1e-11

    for site in book.sites.iterdir():
        if site.name not in {f"lender-{number:02}" for number in jobs[0].design.lenders}:
            shutil.rmtree(site)
    with running_cluster(tmp_path / "run", book.sites) as cluster:
        seen = figures.of_jobs(arrivals, run_burst(cluster, arrivals, kill=None, timeout=600).outcomes, answers)
        assert not figures.troubled_jobs(seen)

        victim = cluster.sites[0]
        cluster.kill(victim)
        with open(cluster.folder / "nodes" / victim / "output.log", "a") as log:
            print("java.lang.OutOfMemoryError: Java heap space", file=log)
        burst = run_burst(cluster, arrivals, kill=None, timeout=1)
    result = figures.figures(arrivals, burst, pooled, {}, len(book["loans"]))
    assert not figures.is_clean(result) and "<svg" in plot_of_waits(result, "")
    lines = "\n".join(figures.summary(result))
    assert all(f"{each}: 1 {victim}" in lines for each in ("silent sites", "out of memory")) and "failed jobs: 6" in lines


def test_dealing_the_book_to_other_lenders_keeps_every_cell(tmp_path):
    book = LoanData.generate(tmp_path / "book", 3000, 1)
    lenders = sorted(deal_to_lenders(book, 7, tmp_path / "dealt").iterdir())
    for dataset in DATASETS:
        shares = [np.loadtxt(lender / f"{dataset}.csv", delimiter=",", skiprows=1)[:, 1:] for lender in lenders]
        assert {len(share) for share in shares} == {428, 429}
        np.testing.assert_array_equal(np.vstack(shares), book[dataset])
    assert np.bincount(DealtBook(book.folder, 7)["lender"][:, 0])[1:].tolist() == [len(share) for share in shares]


def test_a_short_burst_has_every_answer_right_and_the_referee_notices_a_wrong_one(consortium, book, seed):
    arrivals = mix("burst", seed, count=40, iterations=12)
    pooled = pooled_batch(book, [arrival.job for arrival in arrivals], reuse=False)
    means = Means(consortium, 41, book["margins"].mean(), timeout=1200)
    burst = run_burst(consortium, arrivals, kill=None, timeout=1200, means=means)

    result = figures.figures(arrivals, burst, pooled, consortium.failed_audits(), len(book["loans"]))
    assert figures.is_clean(result), "\n".join(figures.troubles(result))
    assert 1 <= result["passes_over_largest_lender"] <= consortium.metric("lender-01", "larkspur_site_passes_total")
    assert result["means"] and not figures.is_clean(result | {"means": [np.inf]})
    assert 1 <= result["most_passes_of_a_job"] and result["lender_microseconds_a_row"] > 0
    assert len("\n".join(figures.summary(result))) < 2000

    nudged = [{name: value * (1 + 1e-8) for name, value in pooled.answers[0].items()}, *pooled.answers[1:]]
    assert figures.figures(arrivals, burst, replace(pooled, answers=nudged), {}, 1)["wrong_answers"] == 1


def test_a_running_consortium_agrees_with_a_reference_from_two_machines(tmp_path, request, consortium, seed):
    def step(*args):
        common = ["--seed", seed, "--jobs", 3, "--iterations", 3]
        return subprocess.Popen(map(str, [sys.executable, "-m", "verification.benchmarks.deployed", *args, *common]), cwd=ROOT)

    with socket.create_server(("127.0.0.1", 0)) as free:
        meeting = ["--meet", f"127.0.0.1:{free.getsockname()[1]}", "--rows", request.config.getoption("--rows")]
    answers = [tmp_path / f"answers-{i}" for i in (1, 2)]
    machines = [
        step("reference", *meeting, "--machine", i, 2, "--data", tmp_path / str(i), "--answers", file)
        for i, file in enumerate(answers, 1)
    ]
    assert [machine.wait(600) for machine in machines] == [0, 0]
    assert step("burst", "--cluster", consortium.folder / "cluster.json", "--answers", answers[1]).wait(600) == 0
    for i in (1, 2):
        shutil.rmtree(tmp_path / str(i))
