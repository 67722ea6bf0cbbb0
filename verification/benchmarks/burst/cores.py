"""The pooled matrix in memory, with a slice of its rows on each core.

Each core is a process with a single-threaded BLAS. Threads would queue for the interpreter between blocks.
"""

import mmap
import multiprocessing
import os
import time

import numpy as np

from ...harness.data import LoanData
from .cohorts import Cohort
from .jobs import DENSE_COLUMNS, Preparation

COPY_ROWS = 256


class Slice:
    """One core's rows. `select` gathers a cohort's once; the other methods work on those."""

    def __init__(self, data: LoanData, rows: slice, points: np.ndarray, sums: np.ndarray):
        self._loans, self._margins, self._defaults = (
            np.array(data[name][rows]) for name in ("loans", "margins", "defaults")
        )
        self._lender = np.array(data["lender"][rows, 0])
        self._tamed = {}
        self._space = np.ones(len(self._loans) * (DENSE_COLUMNS + 1))
        self._points, self._sums = points, sums

    def _held_by(self, lenders: tuple[int, ...]) -> np.ndarray:
        return np.isin(self._lender, lenders) | (not lenders)

    def known_sums(self, lenders: tuple[int, ...], preparation: Preparation) -> np.ndarray:
        """Rows: how many of these lenders' cells in each dense column are not missing, and their sum once tamed."""
        dense = self._tamed_by(preparation)
        known = ~np.isnan(dense) & self._held_by(lenders)[:, None]
        return np.vstack([known.sum(axis=0), dense.sum(axis=0, where=known)])

    def _tamed_by(self, preparation: Preparation) -> np.ndarray:
        """Once for all the jobs. Gaps stay."""
        if preparation.tail not in self._tamed:
            dense = self._loans[:, :DENSE_COLUMNS]
            tamed = np.log(1 + dense) if preparation.tail == "log" else np.minimum(dense, preparation.caps)
            self._tamed[preparation.tail] = tamed
        return self._tamed[preparation.tail]

    def present_sums(self) -> np.ndarray:
        """Rows: how many cells of each dense column are not missing, their sum, and the sum of their squares."""
        dense = self._loans[:, :DENSE_COLUMNS]
        return np.vstack([(~np.isnan(dense)).sum(axis=0), np.nansum(dense, axis=0), np.nansum(dense**2, axis=0)])

    def clean(self, means: np.ndarray, reach: np.ndarray) -> None:
        dense = self._loans[:, :DENSE_COLUMNS]
        np.copyto(dense, means, where=np.isnan(dense))
        np.clip(dense, means - reach, means + reach, out=dense)

    def select(self, cohort: Cohort, columns: list[int], lenders=(), preparation=None, fills=None) -> None:
        """The working matrix becomes the cohort's rows of these columns, and a column of ones. Gaps get `fills`."""
        self._rows = np.flatnonzero(cohort.mask(self._loans) & self._held_by(lenders))
        self._x = self._space[: len(self._rows) * (len(columns) + 1)].reshape(len(self._rows), len(columns) + 1)
        runs = np.split(np.arange(len(columns)), np.flatnonzero(np.diff(columns) != 1) + 1)
        cells = self._tamed_by(preparation) if preparation else self._loans
        for first in range(0, len(self._rows), COPY_ROWS):
            source, target = cells[self._rows[first : first + COPY_ROWS]], self._x[first : first + COPY_ROWS]
            if preparation:
                np.copyto(source, fills, where=np.isnan(source))
            for run in runs:
                target[:, run[0] : run[-1] + 1] = source[:, columns[run[0]] : columns[run[-1]] + 1]
            target[:, -1] = 1

    def gram(self) -> np.ndarray:
        return self._x.T @ self._x

    def column_sums(self) -> np.ndarray:
        """Rows: of x, of x times the margin, of x times the default label, and of x squared."""
        factors = np.hstack([np.ones((len(self._rows), 1)), self._margins[self._rows], self._defaults[self._rows]])
        return np.vstack([factors.T @ self._x, np.einsum("ij,ij->j", self._x, self._x)])

    def stacked_pass(self, jobs: int, monitored: int, block_rows: int) -> None:
        """For each point w, sums x sigmoid(x.w). For the first few, also log(1 + exp(-x.w)), in a last column."""
        width = self._x.shape[1]
        negated = -self._points[: jobs * width].reshape(jobs, width)
        total, part, logs = np.zeros((jobs, width)), np.empty((jobs, width)), np.zeros(jobs)
        for first in range(0, len(self._x), block_rows):
            block = self._x[first : first + block_rows]
            scores = negated @ block.T
            np.exp(scores, out=scores)
            scores += 1
            if monitored:
                logs[:monitored] += np.log(scores[:monitored]).sum(axis=1)
            total += np.matmul(np.reciprocal(scores, out=scores), block, out=part)
        self._sums[: jobs * (width + 1)] = np.column_stack([total, logs]).ravel()

    def cpu_seconds(self) -> float:
        return time.process_time()


class Cores:
    def __init__(self, data: LoanData, most_jobs: int):
        self.count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
        cells = most_jobs * (DENSE_COLUMNS + 2)
        self._points = _shared(cells)
        self._sums = _shared(self.count * cells).reshape(self.count, cells)
        self._pipes = []
        bounds = np.linspace(0, len(data["loans"]), self.count + 1).astype(int)
        fork = multiprocessing.get_context("fork")
        for core in range(self.count):
            ours, theirs = fork.Pipe()
            arguments = (data, slice(bounds[core], bounds[core + 1]), self._points, self._sums[core])
            fork.Process(target=_serve, args=(theirs, arguments), daemon=True).start()
            theirs.close()
            self._pipes.append(ours)

    def each(self, method, *args) -> list:
        """Calls a method of Slice on every core at once."""
        for pipe in self._pipes:
            pipe.send((method.__name__, args))
        return [pipe.recv() for pipe in self._pipes]

    def stacked_pass(self, points: np.ndarray, monitored: int, block_rows: int) -> tuple[np.ndarray, np.ndarray]:
        jobs, width = points.shape
        self._points[: points.size] = points.ravel()
        self.each(Slice.stacked_pass, jobs, monitored, block_rows)
        sums = self._sums[:, : jobs * (width + 1)].sum(axis=0).reshape(jobs, width + 1)
        return sums[:, :-1], sums[:, -1]


def _serve(pipe, arguments) -> None:
    rows = Slice(*arguments)
    while True:
        method, args = pipe.recv()
        pipe.send(getattr(rows, method)(*args))


def _shared(cells: int) -> np.ndarray:
    return np.frombuffer(mmap.mmap(-1, 8 * cells))
