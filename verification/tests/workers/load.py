"""Analysts who keep a site busy, and check every answer."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ...harness.cluster import Cluster, eventually
from .. import expect
from .site import PATIENCE

COLUMNS = 40
STEPS = 12

# The carried vector is not linear in anything, so the site must keep it or replay it.
CARRYING = f"""
X = read($X)
X = X[, 1:{COLUMNS}]
memory = X[, 1]
beta = matrix($start, rows = {COLUMNS}, cols = 1)
for (i in 1:{STEPS}) {{
  memory = sin(0.5 * memory + X %*% beta) + 0.1
  beta = 0.5 * beta + 0.05 * (t(X) %*% memory) / nrow(X)
}}
write(beta, "beta")
"""


def carried(loans: np.ndarray, start: float) -> np.ndarray:
    x = loans[:, :COLUMNS]
    memory, beta = x[:, 0], np.full(COLUMNS, start)
    for _ in range(STEPS):
        memory = np.sin(0.5 * memory + x @ beta) + 0.1
        beta = 0.5 * beta + 0.05 * (x.T @ memory) / len(x)
    return beta


def carrying_job(book: dict, number: int) -> tuple[str, dict, dict]:
    start = 0.01 + number * 1e-5
    return CARRYING, {"X": "loans", "start": start}, {"beta": carried(book["loans"], start)}


def counting_job(book: dict, number: int) -> tuple[str, dict, dict]:
    """A table of moments of a cohort that no other job has, and its count, in which one block too many would show."""
    cut = number * 1e-4
    script = f"""
    X = read($X)
    X = removeEmpty(target = X[, 1:{COLUMNS}], margin = "rows", select = X[, 2] > $cut)
    write(t(X) %*% X, "gram")
    write(nrow(X), "rows")
    """
    x = book["loans"][book["loans"][:, 1] > cut, :COLUMNS]
    return script, {"X": "loans", "cut": cut}, {"gram": x.T @ x, "rows": len(x)}


class Load:
    """Each analyst submits one job after another for as long as the block runs. A failed or wrong job fails it."""

    def __init__(self, cluster: Cluster, book: dict, first_number: int, analysts=4):
        self._cluster, self._book, self._first = cluster, book, first_number
        self._kinds = [counting_job if analyst % 4 == 3 else carrying_job for analyst in range(analysts)]
        self._done = [0] * len(self._kinds)
        self._stop = threading.Event()

    def __enter__(self) -> "Load":
        self._pool = ThreadPoolExecutor(len(self._kinds))
        self._analysts = [self._pool.submit(self._work, analyst) for analyst in range(len(self._kinds))]
        return self

    def __exit__(self, *_) -> None:
        self._stop.set()
        self._pool.shutdown()
        for analyst in self._analysts:
            analyst.result()

    def goes_on(self) -> None:
        """Returns once every analyst has had the answer to the job that is running now."""
        before = list(self._done)

        def all_answered():
            for analyst in self._analysts:
                if analyst.done():
                    analyst.result()
            return all(now > then for now, then in zip(self._done, before))

        eventually(all_answered, PATIENCE, "an answer for each analyst")

    def _work(self, analyst: int) -> None:
        with self._cluster.analyst(analyst + 1) as api:
            while not self._stop.is_set():
                number = self._first + self._done[analyst] * len(self._kinds) + analyst
                script, args, answers = self._kinds[analyst](self._book, number)
                expect.matches(api.run(script, args, timeout=PATIENCE), **answers)
                self._done[analyst] += 1
