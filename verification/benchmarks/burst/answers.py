"""The jobs' answers on the pooled rows, as fast as we can get them from NumPy."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np
from scipy import sparse

from .cores import Cores
from .jobs import DENSE_COLUMNS, MOST_NEWTON_STEPS, NEWTON_CONVERGED
from .jobs import Design, Job, LineSearch, Logistic, Newton, Pca, Ridge
from .rows import Caps, Rows, Selection

NO_CAPS = np.full(DENSE_COLUMNS, np.inf)
Answer = dict[str, np.ndarray]


def pooled_answers(cores: Cores, jobs: list[Job], block_rows: Callable[[int], int]) -> list[Answer]:
    """`block_rows` says how many rows to take at a time, for a stack of so many jobs."""
    by_tail: dict[bool, list[Job]] = defaultdict(list)
    for job in jobs:
        by_tail[bool(job.design.preparation and job.design.preparation.tail == "log")].append(job)
    answers: dict[Job, Answer] = {}
    solved: dict[Job, Future[Answer]] = {}
    with ThreadPoolExecutor() as solvers:
        for logarithms, members in by_tail.items():
            matrix = _WorkingMatrix(cores, logarithms, [job.design for job in members])
            for job in members:
                if isinstance(job, Ridge):
                    solved[job] = solvers.submit(_ridge, job, matrix.moments(job.design, gram=True))
                elif isinstance(job, Pca):
                    solved[job] = solvers.submit(_pca, job, matrix.moments(job.design, gram=True))
                elif isinstance(job, Newton):
                    answers[job] = _newton(job, matrix.moments(job.design, gram=False), cores)
            descents = sorted((job for job in members if isinstance(job, Logistic)), key=lambda job: not job.monitored)
            if descents:
                answers |= zip(descents, _logistic(descents, _Stack(descents, matrix, cores, block_rows)), strict=True)
            if searches := [job for job in members if isinstance(job, LineSearch)]:
                answers |= zip(searches, _search(searches, _Stack(searches, matrix, cores, block_rows)), strict=True)
    answers |= {job: answer.result() for job, answer in solved.items()}
    return [answers[job] for job in jobs]


def _rows(design: Design) -> Selection:
    return Selection(design.cohort, design.lenders)


def _caps(design: Design) -> Caps:
    return design.preparation.caps if design.preparation and design.preparation.tail == "cap" else None


def _fills_with_means(design: Design) -> bool:
    return bool(design.preparation and design.preparation.fill == "mean")


class _Moments:
    """The sums of a job's rows of the working matrix W, under its caps. Its X is W times `transform`."""

    def __init__(self, design: Design, sums: np.ndarray, flag_of: np.ndarray, fills: np.ndarray, pivots: np.ndarray):
        self.sums, self.with_margins, self.with_defaults, squares = sums[:4]
        self.gram, self.n = sums[4:], self.sums[-1]
        own = np.array(design.columns)
        flags, fills, pivots, places = flag_of[own], fills[own], pivots[own], np.arange(len(own))
        means = (self.sums[own] + fills * self.sums[flags]) / self.n
        squares = squares[own] + fills * (fills - 2 * pivots) * self.sums[flags]
        deviations = np.sqrt((squares - self.n * means**2) / (self.n - 1))
        scale = 1 / deviations if design.standardized else np.ones(len(own))
        self.transform = np.zeros((len(self.sums), len(own) + design.intercept))
        self.transform[own, places] = scale
        self.transform[flags, places] = fills * scale
        self.transform[-1, places] += -means * scale if design.standardized else pivots
        if design.intercept:
            self.transform[-1, -1] = 1


class _WorkingMatrix:
    """What the cores hold for all the jobs that tame tails in one way."""

    def __init__(self, cores: Cores, logarithms: bool, designs: list[Design]) -> None:
        self._cores = cores
        self._flag_of = np.full(DENSE_COLUMNS, -1)
        flagged = np.zeros(0, int)
        if any(map(_fills_with_means, designs)):
            prints = cores.total(Rows.gap_prints)
            gapped = np.flatnonzero(prints[0])
            _, firsts, patterns = np.unique(prints[:, gapped], axis=1, return_index=True, return_inverse=True)
            flagged, self._flag_of[gapped] = gapped[firsts], DENSE_COLUMNS + patterns.ravel()
        caps = np.array([_caps(design) or NO_CAPS for design in designs])
        # Logarithms lie far from zero, so their sums of squares would cancel.
        self._pivots = np.divide(*cores.total(Rows.first_logarithms)) if logarithms else np.zeros(DENSE_COLUMNS)
        cores.total(Rows.prepare, self._pivots if logarithms else None, caps.min(axis=0), caps.max(axis=0), flagged)
        self._known: dict[tuple[Selection, Caps, bool], np.ndarray] = {}

    def moments(self, design: Design, gram: bool) -> _Moments:
        fills = np.zeros(DENSE_COLUMNS)
        if _fills_with_means(design):
            sums = self._sums(Selection(lenders=design.lenders), _caps(design), gram=False)[0]
            totals = sums[:DENSE_COLUMNS] + sums[-1] * self._pivots
            np.divide(totals, sums[-1] - sums[self._flag_of], out=fills, where=self._flag_of >= 0)
        return _Moments(design, self._sums(_rows(design), _caps(design), gram), self._flag_of, fills, self._pivots)

    def _sums(self, selection: Selection, caps: Caps, gram: bool) -> np.ndarray:
        if (selection, caps, gram) not in self._known:
            self._known[selection, caps, gram] = self._cores.total(Rows.moments, selection, caps, gram)
        return self._known[selection, caps, gram]


def _ridge(job: Ridge, own: _Moments) -> Answer:
    t = own.transform
    system = t.T @ own.gram @ t + job.reg * own.n * np.eye(t.shape[1])
    return {"beta": np.linalg.solve(system, t.T @ own.with_margins)}


def _pca(job: Pca, own: _Moments) -> Answer:
    scatter = own.gram - np.outer(own.sums, own.sums) / own.n
    values, vectors = np.linalg.eigh(own.transform.T @ scatter @ own.transform / (own.n - 1))
    return {"variances": values[::-1][: job.k], "components": vectors[:, ::-1][:, : job.k]}


def _newton(job: Newton, own: _Moments, cores: Cores) -> Answer:
    t = own.transform
    beta = np.zeros(t.shape[1])
    for _ in range(MOST_NEWTON_STEPS):
        sums = cores.total(Rows.newton_sums, _rows(job.design), _caps(job.design), t @ beta) / own.n
        hessian = t.T @ sums[1:] @ t + job.reg * np.eye(len(beta))
        update = np.linalg.solve(hessian, t.T @ (own.with_defaults / own.n - sums[0]) - job.reg * beta)
        beta = beta + update
        if abs(update).max() <= NEWTON_CONVERGED:
            break
    return {"beta": beta}


class _Stack:
    """Logits that share their passes. Row j of each array is job j's, filled up with zeros."""

    def __init__(self, jobs: Sequence[Job], matrix: _WorkingMatrix, cores: Cores, block_rows: Callable[[int], int]):
        moments = [matrix.moments(job.design, gram=False) for job in jobs]
        cores.total(Rows.stack, [(_rows(job.design), _caps(job.design)) for job in jobs], block_rows(len(jobs)))
        self._cores, self._jobs = cores, jobs
        self.widths = [own.transform.shape[1] for own in moments]
        padded = (np.pad(own.transform, ((0, 0), (0, DENSE_COLUMNS + 1 - own.transform.shape[1]))) for own in moments)
        self._transform = sparse.block_diag(list(map(sparse.csr_matrix, padded)), format="csr")
        self._transposed = self._transform.T.tocsr()
        self._n = np.array([[own.n] for own in moments])
        self._sums, self._with_defaults = np.array([(own.sums, own.with_defaults) for own in moments]).swapaxes(0, 1)

    def column(self, parameter: str) -> np.ndarray:
        return np.array([[float(getattr(job, parameter))] for job in self._jobs])

    def at(self, points: np.ndarray, monitored: int) -> tuple[np.ndarray, np.ndarray]:
        """The mean losses, of the first so many jobs, and their gradients, of all. Neither has the penalty."""
        raw = (self._transform @ points.ravel()).reshape(self._sums.shape)
        expected, logs = np.split(self._cores.stacked_pass(raw, monitored), [-1], axis=1)
        losses = logs + (raw * (self._sums - self._with_defaults)).sum(axis=1, keepdims=True)
        gradients = (self._transposed @ (expected - self._with_defaults).ravel()).reshape(points.shape)
        return losses / self._n, gradients / self._n


def _logistic(jobs: list[Logistic], stack: _Stack) -> list[Answer]:
    """All the jobs in step, monitored ones first."""
    step, decay, reg, momentum, nesterov = map(stack.column, ("step", "decay", "reg", "momentum", "nesterov"))
    beta, velocity = np.zeros((2, len(jobs), DENSE_COLUMNS + 1))
    losses = np.zeros((jobs[0].iterations, len(jobs), 1))
    monitored = sum(job.monitored for job in jobs)
    for i in range(1, len(losses) + 1):
        point = beta + nesterov * momentum * velocity
        losses[i - 1], gradient = stack.at(point, monitored)
        velocity = momentum * velocity - step / (1 + decay * i) * (gradient + reg * point)
        beta = beta + velocity
    return [
        {"beta": beta[j, : stack.widths[j]]} | ({"losses": losses[:, j, 0]} if job.monitored else {})
        for j, job in enumerate(jobs)
    ]


def _search(jobs: list[LineSearch], stack: _Stack) -> list[Answer]:
    """Each pass tries one step of every job, and gives the gradient there in case it is taken."""
    step, shrink, share, reg, left = map(stack.column, ("step", "shrink", "share", "reg", "iterations"))

    def objective(points: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        losses, gradients = stack.at(points, len(jobs))
        return losses + reg / 2 * (points**2).sum(axis=1, keepdims=True), gradients + reg * points

    beta, rate = np.zeros((len(jobs), DENSE_COLUMNS + 1)), step
    current, gradient = objective(beta)
    while left.any():
        point = beta - rate * gradient
        trial, following = objective(point)
        taken = (left > 0) & (trial <= current - share * rate * (gradient**2).sum(axis=1, keepdims=True))
        beta, gradient = np.where(taken, point, beta), np.where(taken, following, gradient)
        current, rate, left = np.where(taken, trial, current), np.where(taken, step, rate * shrink), left - taken
    return [{"beta": beta[j, : stack.widths[j]]} for j in range(len(jobs))]
