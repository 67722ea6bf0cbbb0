"""The pooled matrix in memory, with a slice of its rows on each core.

Each core is a process with a single-threaded BLAS. Threads would queue for the interpreter between blocks.
"""

import mmap
import multiprocessing
import os

import numpy as np

from ...harness.data import LoanData
from .rows import WIDEST, Rows


class Cores:
    def __init__(self, data: LoanData, most_jobs: int):
        self.count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
        cells = max(most_jobs, WIDEST + 4) * (WIDEST + 1)
        self._points = _shared(cells)
        self._sums = _shared(self.count * cells).reshape(self.count, cells)
        self._pipes = []
        bounds = np.linspace(0, len(data["loans"]), self.count + 1).astype(int)
        fork = multiprocessing.get_context("fork")
        for core in range(self.count):
            ours, theirs = fork.Pipe()
            arguments = (data, slice(bounds[core], bounds[core + 1]), self._points)
            fork.Process(target=_serve, args=(theirs, arguments, self._sums[core]), daemon=True).start()
            theirs.close()
            self._pipes.append(ours)

    def total(self, method, *args) -> np.ndarray:
        """Calls a method of Rows on every core at once, and adds up the results. Without any, the sum has no cells."""
        for pipe in self._pipes:
            pipe.send((method.__name__, args))
        shape, *_ = [pipe.recv() for pipe in self._pipes]
        return self._sums[:, : np.prod(shape)].sum(axis=0).reshape(shape)

    def stacked_pass(self, points: np.ndarray, monitored: int) -> np.ndarray:
        self._points[: points.size] = points.ravel()
        return self.total(Rows.stacked_pass, len(points), monitored)


def _serve(pipe, arguments, sums: np.ndarray) -> None:
    rows = Rows(*arguments)
    while True:
        method, args = pipe.recv()
        result = getattr(rows, method)(*args)
        cells = np.zeros(0) if result is None else result
        sums[: cells.size] = cells.ravel()
        pipe.send(cells.shape)


def _shared(cells: int) -> np.ndarray:
    return np.frombuffer(mmap.mmap(-1, 8 * cells))
