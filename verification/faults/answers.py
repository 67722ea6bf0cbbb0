"""NumPy's answer to a job, on exactly the editions that the job says it used."""

import fcntl
import hashlib
import pickle
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np

from ..benchmarks.burst.cohorts import Cohort
from ..benchmarks.burst.jobs import DENSE_COLUMNS, Design, Logistic, Pca, Ridge
from .book import Book, Editions
from .work import Model, Work

BLOCK_ROWS = 256

Question = tuple[Work, Editions]

_ARITHMETIC = b"".join((Path(__file__).parent / name).read_bytes() for name in ("answers.py", "modellers.py", "work.py"))


def answers(book: Book, questions: set[Question]) -> dict[Question, dict[str, np.ndarray]]:
    """Answers are kept beside the data, since every scenario runs the same burst."""
    (book.folder / "answers").mkdir(exist_ok=True)
    alike = defaultdict(list)
    for work, editions in sorted(questions, key=repr):
        if not _file(book, (work, editions)).exists():
            alike[work.job.design.cohort if isinstance(work, Model) else work, editions].append(work)
    # Processes, since threads that each make many small calls to NumPy only take turns.
    with ProcessPoolExecutor(book.size.cohorts_at_once, get_context("spawn")) as cores:
        largest_first = sorted(alike.items(), key=lambda item: -len(item[1]))
        for task in [cores.submit(_work_out, book, works, *key) for key, works in largest_first]:
            task.result()
    return {question: pickle.loads(_file(book, question).read_bytes()) for question in questions}


def _work_out(book: Book, works: list[Work], subject: Cohort | Work, editions: Editions) -> None:
    """The trial beside this one may be asking the same, so they take turns."""
    with open(_file(book, (subject, editions)).with_suffix(".lock"), "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        works = [work for work in works if not _file(book, (work, editions)).exists()]
        if works and isinstance(subject, Cohort):
            known = _Rows(book, subject, editions).fit(works)
        else:
            known = {work: work.answer({name: book.parts(name, editions) for name in work.datasets}) for work in works}
        for work, answer in known.items():
            file = _file(book, (work, editions))
            file.with_suffix(".draft").write_bytes(pickle.dumps(answer))
            file.with_suffix(".draft").replace(file)


def _file(book: Book, question: tuple) -> Path:
    return book.folder / "answers" / hashlib.sha256(_ARITHMETIC + repr(question).encode()).hexdigest()[:32]


class _Rows:
    """A cohort's dense columns, pooled, with a column of ones. Each job's design is this matrix times a small one."""

    def __init__(self, book: Book, cohort: Cohort, editions: Editions):
        masks = [cohort.mask(part) for part in book.parts("loans", editions)]

        def pooled(dataset: str, columns) -> np.ndarray:
            parts = book.parts(dataset, editions)
            matrix, first = np.empty((sum(map(np.count_nonzero, masks)), *parts[-1][0, columns].shape)), 0
            for part, mask in zip(parts, masks, strict=True):
                matrix[first : (first := first + np.count_nonzero(mask))] = part[mask, columns]
            return matrix

        self.x = pooled("loans", slice(DENSE_COLUMNS + 1))
        self.x[:, -1] = 1
        self.margins, self.defaults = pooled("margins", 0), pooled("defaults", 0)
        self.n = len(self.x)
        self.gram = self.x.T @ self.x
        self.means = self.gram[-1] / self.n
        self.covariance = (self.gram - self.n * np.outer(self.means, self.means)) / (self.n - 1)

    def fit(self, models: list[Model]) -> dict[Model, dict]:
        fitted = {model: self._ridge(model.job) for model in models if isinstance(model.job, Ridge)}
        fitted |= {model: self._pca(model.job) for model in models if isinstance(model.job, Pca)}
        stack = [model for model in models if isinstance(model.job, Logistic)]
        return fitted | dict(zip(stack, self._logistic([model.job for model in stack]) if stack else []))

    def _transform(self, design: Design) -> np.ndarray:
        identity = np.eye(DENSE_COLUMNS + 1)
        matrix = identity[:, design.columns]
        if design.standardized:
            matrix[-1] = -self.means[design.columns]
            matrix /= np.sqrt(np.diag(self.covariance)[design.columns])
        return np.hstack([matrix, identity[:, -1:]]) if design.intercept else matrix

    def _ridge(self, job: Ridge) -> dict:
        t = self._transform(job.design)
        system = t.T @ self.gram @ t + job.reg * self.n * np.eye(t.shape[1])
        return {"beta": np.linalg.solve(system, t.T @ (self.margins @ self.x))}

    def _pca(self, job: Pca) -> dict:
        t = self._transform(job.design)
        values, vectors = np.linalg.eigh(t.T @ self.covariance @ t)
        return {"variances": values[::-1][: job.k], "components": vectors[:, ::-1][:, : job.k]}

    def _logistic(self, jobs: list[Logistic]) -> list[dict]:
        """All in step, so that they share each pass."""
        transforms = [self._transform(job.design) for job in jobs]
        betas = [np.zeros(t.shape[1]) for t in transforms]
        velocities, losses = list(betas), []
        monitored = np.flatnonzero([job.monitored for job in jobs])
        for i in range(1, jobs[0].iterations + 1):
            points = [beta + job.nesterov * job.momentum * v for job, beta, v in zip(jobs, betas, velocities)]
            weights = np.array([t @ point for t, point in zip(transforms, points)])
            sums = self._gradients_and_losses(weights, monitored) / self.n
            losses.append(sums[:, -1])
            for j, job in enumerate(jobs):
                gradient = sums[j, :-1] @ transforms[j] + job.reg * points[j]
                velocities[j] = job.momentum * velocities[j] - job.step / (1 + job.decay * i) * gradient
                betas[j] = betas[j] + velocities[j]
        return [
            {"beta": beta} | ({"losses": loss} if job.monitored else {})
            for job, beta, loss in zip(jobs, betas, np.array(losses).T)
        ]

    def _gradients_and_losses(self, weights: np.ndarray, monitored: np.ndarray) -> np.ndarray:
        sums = np.zeros((len(weights), DENSE_COLUMNS + 2))
        for first in range(0, self.n, BLOCK_ROWS):
            x, y = self.x[first : first + BLOCK_ROWS], self.defaults[first : first + BLOCK_ROWS]
            z = weights @ x.T
            sums[:, :-1] += (1 / (1 + np.exp(-z)) - y) @ x
            sums[monitored, -1] += (np.log1p(np.exp(z[monitored])) - y * z[monitored]).sum(axis=1)
        return sums
