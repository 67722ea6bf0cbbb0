"""The pooled batch of journal/0001: the yardstick, and the reference answers.

It runs in a process of its own, because OpenBLAS reads its settings when it is loaded.
"""

import hashlib
import os
import pickle
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Callable

import numpy as np

from ...harness.command import ROOT
from ...harness.data import LoanData
from .cohorts import Cohort
from .cores import Cores, Slice
from .jobs import DENSE_COLUMNS, WINSORISED_DEVIATIONS, Design, Job, Logistic, Pca, Preparation, Ridge
from .usage import machine_seconds

BLOCK_ROWS = (64, 96, 192, 384, 768)
STACK_WIDTHS = (1, 2, 4, 8, 16, 32, 80)
VALID_SHARE = 0.6

# Every pass waits for the slowest core, so other work on the machine slows the batch out of all proportion.
MOST_DISTURBANCE = 0.05

_LARGE_PRODUCT = """
import timeit, numpy
a, b, c = numpy.random.rand(3, 6144, 6144)
print(2 * 6144**3 / min(timeit.repeat(lambda: numpy.matmul(a, b, out=c), number=1, repeat=4)))
"""


@dataclass(frozen=True)
class PooledBatch:
    answers: list[dict[str, np.ndarray]]
    seconds: float
    cores: int
    product_rate: float  # operations a second in a large matrix product
    pass_seconds: dict[int, float]  # of a stacked pass over all rows, by the number of jobs in it
    pass_rate: float  # operations a second in the widest of those
    disturbance: float  # the share of the cores that other processes took meanwhile

    @property
    def valid(self) -> bool:
        return self.pass_rate >= VALID_SHARE * self.product_rate and self.disturbance <= MOST_DISTURBANCE


def pooled_batch(data: LoanData, jobs: list[Job], reuse: bool) -> PooledBatch:
    """With `reuse`, takes the answers and the time from an earlier run of the same jobs, if there was one."""
    recipe = repr(jobs).encode() + Path(__file__).read_bytes()
    file = data.pooled / f"batch-{hashlib.sha256(recipe).hexdigest()[:16]}.pickle"
    if not (reuse and file.exists()):
        product_rate = float(_python(["-c", _LARGE_PRODUCT], {}))
        single_threaded = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
        measured = _python(["-m", __name__, data.folder.resolve()], single_threaded, pickle.dumps(jobs))
        file.write_bytes(pickle.dumps(PooledBatch(product_rate=product_rate, **pickle.loads(measured))))
    return pickle.loads(file.read_bytes())


def _python(args: list, settings: dict, stdin=b"") -> bytes:
    slowing = ("OPENBLAS_CORETYPE", "OPENBLAS_L2_SIZE", "OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS")
    environment = {name: value for name, value in os.environ.items() if name not in slowing} | settings
    command = [sys.executable, *args]
    return subprocess.run(command, input=stdin, stdout=subprocess.PIPE, env=environment, cwd=ROOT, check=True).stdout


class _Selected:
    """One cohort, gathered on the cores. A job's design is an affine map of its columns, so jobs can share them."""

    def __init__(self, cores: Cores, jobs: list[Job], fills: np.ndarray):
        self.columns = sorted({column for job in jobs for column in job.design.columns})
        shared = jobs[0].design
        cores.each(Slice.select, shared.cohort, self.columns, shared.lenders, shared.preparation, fills)
        self.sums, self.with_margins, self.with_defaults, squares = sum(cores.each(Slice.column_sums))
        self.n = self.sums[-1]
        self.means = self.sums / self.n
        self.deviations = np.sqrt((squares - self.n * self.means**2) / (self.n - 1))
        self.gram = sum(cores.each(Slice.gram)) if any(not isinstance(job, Logistic) for job in jobs) else None

    def transform(self, design: Design) -> np.ndarray:
        """T such that the job's X is the working matrix times T."""
        own = np.searchsorted(self.columns, design.columns)
        scale = 1 / self.deviations[own] if design.standardized else np.ones(len(own))
        matrix = np.zeros((len(self.columns) + 1, len(own) + design.intercept))
        matrix[own, np.arange(len(own))] = scale
        if design.standardized:
            matrix[-1, : len(own)] = -self.means[own] * scale
        if design.intercept:
            matrix[-1, -1] = 1
        return matrix


def _ridge(job: Ridge, cohort: _Selected) -> dict:
    t = cohort.transform(job.design)
    system = t.T @ cohort.gram @ t + job.reg * cohort.n * np.eye(t.shape[1])
    return {"beta": np.linalg.solve(system, t.T @ cohort.with_margins)}


def _pca(job: Pca, cohort: _Selected) -> dict:
    t = cohort.transform(job.design)
    scatter = cohort.gram - cohort.n * np.outer(cohort.means, cohort.means)
    values, vectors = np.linalg.eigh(t.T @ scatter @ t / (cohort.n - 1))
    return {"variances": values[::-1][: job.k], "components": vectors[:, ::-1][:, : job.k]}


def _logistic(jobs: list[Logistic], cohort: _Selected, cores: Cores, block_rows: int) -> list[dict]:
    """All the jobs in step, monitored ones first. Row j of each array is job j's, over all the working columns."""
    scale, shift = np.zeros((2, len(jobs), len(cohort.means)))
    for j, job in enumerate(jobs):
        own = np.searchsorted(cohort.columns, job.design.columns)
        scale[j, own] = 1 / cohort.deviations[own] if job.design.standardized else 1
        shift[j, own] = cohort.means[own] * job.design.standardized
        scale[j, -1] = job.design.intercept
    step, decay, reg, momentum, nesterov = (
        np.array([[float(getattr(job, name))] for job in jobs])
        for name in ("step", "decay", "reg", "momentum", "nesterov")
    )
    beta, velocity = np.zeros((2, *scale.shape))
    losses = np.zeros((jobs[0].iterations, len(jobs)))
    monitored = sum(job.monitored for job in jobs)
    for i in range(1, len(losses) + 1):
        point = beta + nesterov * momentum * velocity
        raw = point * scale
        raw[:, -1] -= (raw * shift).sum(axis=1)
        expected, logs = cores.stacked_pass(raw, monitored, block_rows)
        losses[i - 1] = (logs + raw @ (cohort.sums - cohort.with_defaults)) / cohort.n
        miss = expected - cohort.with_defaults
        gradient = (miss - miss[:, -1:] * shift) * scale / cohort.n + reg * point
        velocity = momentum * velocity - step / (1 + decay * i) * gradient
        beta = beta + velocity
    return [
        {"beta": beta[j, scale[j] != 0]} | ({"losses": losses[:, j]} if job.monitored else {})
        for j, job in enumerate(jobs)
    ]


def pooled_answers(cores: Cores, jobs: list[Job], block_rows: Callable[[int], int]) -> list[dict]:
    """`block_rows` says how many rows to take at a time, for a stack of so many jobs."""

    @cache
    def fills(lenders: tuple[int, ...], preparation: Preparation | None) -> np.ndarray:
        if not preparation or preparation.fill == "zero":
            return np.zeros(DENSE_COLUMNS)
        counts, sums = sum(cores.each(Slice.known_sums, lenders, preparation))
        return sums / counts

    by_cohort, answers = defaultdict(list), {}
    for job in jobs:
        by_cohort[job.design.cohort, job.design.lenders, job.design.preparation].append(job)
    for (_, lenders, preparation), members in by_cohort.items():
        selected = _Selected(cores, members, fills(lenders, preparation))
        answers |= {job: _ridge(job, selected) for job in members if isinstance(job, Ridge)}
        answers |= {job: _pca(job, selected) for job in members if isinstance(job, Pca)}
        stack = sorted((job for job in members if isinstance(job, Logistic)), key=lambda job: not job.monitored)
        if stack:
            answers |= dict(zip(stack, _logistic(stack, selected, cores, block_rows(len(stack)))))
    return [answers[job] for job in jobs]


def _tune(cores: Cores) -> dict[int, tuple[float, int]]:
    """For each width of stack, the best (seconds, block rows) of a pass over all rows. It is not charged."""
    cores.each(Slice.select, Cohort(), list(range(DENSE_COLUMNS)))

    def timed(width, block_rows):
        started = time.perf_counter()
        cores.stacked_pass(np.full((width, DENSE_COLUMNS + 1), 0.01), 0, block_rows)
        return time.perf_counter() - started, block_rows

    return {width: min(timed(width, rows) for rows in BLOCK_ROWS * 3) for width in STACK_WIDTHS}


def _clean(cores: Cores, rows: int) -> None:
    """Once for all the jobs. An imputed cell adds nothing to its column's squares about the mean."""
    present, sums, squares = sum(cores.each(Slice.present_sums))
    means = sums / present
    cores.each(Slice.clean, means, WINSORISED_DEVIATIONS * np.sqrt((squares - present * means**2) / (rows - 1)))


def _foreign_seconds(cores: Cores) -> float:
    return machine_seconds() - sum(cores.each(Slice.cpu_seconds)) - time.process_time()


def _run(data: LoanData, jobs: list[Job]) -> dict:
    cores = Cores(data, max(len(jobs), *STACK_WIDTHS))
    tuned = _tune(cores)

    def best_block_rows(stacked: int) -> int:
        return tuned[min(STACK_WIDTHS, key=lambda width: abs(np.log(width / stacked)))][1]

    foreign, started = _foreign_seconds(cores), time.perf_counter()
    if jobs[0].design.cleaned:
        _clean(cores, len(data["loans"]))
    answers = pooled_answers(cores, jobs, best_block_rows)
    seconds = time.perf_counter() - started

    passes, widest = {width: best[0] for width, best in tuned.items()}, max(STACK_WIDTHS)
    return {
        "answers": answers,
        "seconds": seconds,
        "cores": cores.count,
        "disturbance": max(0, _foreign_seconds(cores) - foreign) / (seconds * cores.count),
        "pass_seconds": passes,
        "pass_rate": 4 * len(data["loans"]) * (DENSE_COLUMNS + 1) * widest / passes[widest],
    }


if __name__ == "__main__":
    pickle.dump(_run(LoanData(Path(sys.argv[1])), pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
