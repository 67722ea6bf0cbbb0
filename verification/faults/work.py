"""What the analysts ask for. Each kind knows its script, its datasets, and how many of a site's rows it rests on."""

from dataclasses import dataclass, field
from functools import cache

import numpy as np

from ..benchmarks.burst import jobs, scripts
from ..benchmarks.burst.cohorts import Cohort
from .book import Book
from .modellers import ModellersLoop

CARRIED_COLUMNS = 8
CENTRAL_COLUMNS = 4000
SUMS, SUMMING_ITERATIONS = 40, 25
NEWTON_STEPS = 15
TABLED_COLUMNS = 40  # enough for X'WX to be asked for as a table of moments


@dataclass(frozen=True)
class Model:
    """A job of the benchmark's burst."""

    job: jobs.Job
    loops: str | None = field(default=None, compare=False, repr=False)  # "step" or "predict"
    datasets = ("loans",)

    def submission(self) -> tuple[str, dict]:
        return scripts.submission(self.job)

    def rows(self, book: Book, site: str, edition: int) -> int:
        return _cohort_rows(book, site, edition, self.job.design.cohort)


@dataclass(frozen=True)
class Carrier:
    """Carries a vector that no rewrite can remove. Each iteration leaves a row of the output, so none errs unseen."""

    dataset: str
    first: int  # column, counted from 1
    iterations: int
    rate: float

    @property
    def datasets(self) -> tuple[str, ...]:
        return (self.dataset,)

    def submission(self) -> tuple[str, dict]:
        script = f"""
            X = read($X)
            X = X[, {self.first}:{self.first + CARRIED_COLUMNS - 1}]
            b = matrix(0.1, rows = ncol(X), cols = 1)
            v = X[, 1]
            path = matrix(0, rows = {self.iterations}, cols = ncol(X))
            for (i in 1:{self.iterations}) {{
              v = tanh(v - X %*% b)
              g = t(X) %*% v / nrow(X)
              path[i, ] = t(g)
              b = 0.5 * b + 0.02 * g + 0.05 * cos(i * $rate + seq(1, ncol(X)))
            }}
            write(path, $path)
        """
        return script, {"X": self.dataset, "rate": self.rate, "path": "path"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        columns = slice(self.first - 1, self.first - 1 + CARRIED_COLUMNS)
        xt = np.ascontiguousarray(np.vstack([part[:, columns] for part in parts[self.dataset]]).T)
        b, v, path = np.full(CARRIED_COLUMNS, 0.1), xt[0], []
        for i in range(1, self.iterations + 1):
            v = np.tanh(v - b @ xt)
            path.append(xt @ v / len(v))
            b = 0.5 * b + 0.02 * path[-1] + 0.05 * np.cos(i * self.rate + np.arange(1, CARRIED_COLUMNS + 1))
        return {"path": np.array(path)}

    def rows(self, book: Book, site: str, edition: int) -> int:
        return len(book.part(self.dataset, site, edition))


@dataclass(frozen=True)
class Chain:
    """Carries a value whose recipe grows so fast that a site which loses it must be told in stages."""

    iterations: int
    datasets = ("loans",)

    def submission(self) -> tuple[str, dict]:
        script = f"""
            X = read($X)
            X = X[, 1:{jobs.DENSE_COLUMNS}]
            B = cos(seq(1, ncol(X)) %*% t(seq(1, {CARRIED_COLUMNS}))) / ncol(X)
            V = X[, 1:{CARRIED_COLUMNS}]
            path = matrix(0, rows = {self.iterations}, cols = {CARRIED_COLUMNS})
            for (i in 1:{self.iterations}) {{
              V = tanh(V - X %*% B)
              path[i, ] = colMeans(V * V)
              B = B * (1 + 0.1 * cos(i) * path[i, ])
            }}
            write(path, $path)
        """
        return script, {"X": "loans", "path": "path"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        x = np.vstack([part[:, : jobs.DENSE_COLUMNS] for part in parts["loans"]])
        scores = x @ np.cos(np.outer(np.arange(1, x.shape[1] + 1), np.arange(1, CARRIED_COLUMNS + 1))) / x.shape[1]
        v, path = x[:, :CARRIED_COLUMNS], []
        for i in range(1, self.iterations + 1):
            v = np.tanh(v - scores)
            path.append(np.mean(v * v, axis=0))
            scores *= 1 + 0.1 * np.cos(i) * path[-1]
        return {"path": np.array(path)}

    def rows(self, book: Book, site: str, edition: int) -> int:
        return len(book.part("loans", site, edition))


@dataclass(frozen=True)
class Products:
    """X'X of ten columns of each dataset. Jobs repeat each other, so a shared copy that is out of date would show."""

    datasets: tuple[str, ...]
    first: int

    def submission(self) -> tuple[str, dict]:
        lines = [
            f"X = read(${name})\nX = X[, {self.first}:{self.first + 9}]\nwrite(t(X) %*% X, ${name}_product)"
            for name in self.datasets
        ]
        return "\n".join(lines), {key: name for name in self.datasets for key in (name, f"{name}_product")}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        columns = slice(self.first - 1, self.first + 9)
        return {name: sum(part[:, columns].T @ part[:, columns] for part in parts[name]) for name in self.datasets}

    def rows(self, book: Book, site: str, edition: int) -> int:
        return next(len(book.part(name, site, edition)) for name in self.datasets if site in book.holders(name))


@dataclass(frozen=True)
class Joined:
    """The lenders' columns times a partner's. Built products are kept, so one that is out of date would show."""

    partners: str  # dataset
    first: int

    @property
    def datasets(self) -> tuple[str, ...]:
        return "loans", self.partners

    def submission(self) -> tuple[str, dict]:
        script = f"X = read($X)\nZ = read($Z)\nwrite(t(X[, {self.first}:{self.first + 4}]) %*% Z[, 1:5], $product)"
        return script, {"X": "loans", "Z": self.partners, "product": "product"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        x = np.vstack([part[:, self.first - 1 : self.first + 4] for part in parts["loans"]])
        return {"product": x.T @ parts[self.partners][0][:, :5]}

    def rows(self, book: Book, site: str, edition: int) -> int:
        return next(len(book.part(name, site, edition)) for name in self.datasets if site in book.holders(name))


@dataclass(frozen=True)
class JoinedFit(Joined):
    """A logit on both sides' columns, and the waves that would validate it. Each is a joined sum, which needs a dealer."""

    @property
    def datasets(self) -> tuple[str, ...]:
        return "loans", "defaults", self.partners

    def submission(self) -> tuple[str, dict]:
        script = f"""
            X = read($X); Z = read($Z); y = read($y)
            X = X[, {self.first}:{self.first + 1}]
            [b, left, gradients] = fitLogit(cbind(X, Z[, 1]), y)
            write(b, $beta)
            write(joinedWaves(X[, 1] / 4, Z[, 1] / 4, y, 16), $waves)
        """
        return script, {"X": "loans", "Z": self.partners, "y": "defaults", "beta": "beta", "waves": "waves"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        x = np.vstack([part[:, self.first - 1 : self.first + 1] for part in parts["loans"]])
        y, z = np.vstack([part[:, :1] for part in parts["defaults"]]), parts[self.partners][0][:, :1]
        design, beta = np.hstack([x, z, np.ones_like(z)]), np.zeros((4, 1))
        for _ in range(NEWTON_STEPS):
            p = 1 / (1 + np.exp(-design @ beta))
            beta -= np.linalg.solve(design.T @ (design * p * (1 - p)), design.T @ (p - y))
        positions = 7 / 8 / (1 + np.exp(-(x[:, :1] + z) / 4))
        angles = 2 * np.pi * positions * np.arange(1, 17)
        return {"beta": beta, "waves": np.hstack([1 - y, y]).T @ np.hstack([np.cos(angles), np.sin(angles), positions])}


@dataclass(frozen=True)
class Probe:
    """Sums a column over the loans in the lowest percentiles. They are too few at some lenders only."""

    column: int  # of percentiles
    share: float
    disguise: str  # a filter, a factor of 0 or 1, or a weight that is mostly 0
    datasets = ("loans",)

    def submission(self) -> tuple[str, dict]:
        total = {
            "filter": f'sum(removeEmpty(target = X[, 1], margin = "rows", select = X[, {self.column}] <= $share))',
            "factor": f"sum(X[, 1] * (X[, {self.column}] <= $share))",
            "weight": f"sum(X[, 1] * max($share - X[, {self.column}], 0))",
        }[self.disguise]
        return f"X = read($X)\nwrite({total}, $total)", {"X": "loans", "share": self.share, "total": "total"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        values, ranks = (np.concatenate([part[:, c - 1] for part in parts["loans"]]) for c in (1, self.column))
        weights = np.maximum(self.share - ranks, 0) if self.disguise == "weight" else ranks <= self.share
        return {"total": np.array([[values @ weights]])}

    def rows(self, book: Book, site: str, edition: int) -> int:
        return _cohort_rows(book, site, edition, Cohort(((self.column, "<=", self.share),)))


@dataclass(frozen=True)
class Wide:
    """Products of hundreds of made-up columns, and large matrices at the coordinator. Each takes much memory."""

    left: int  # columns
    right: int | None  # the same columns if there are none
    rate: float
    datasets = ("loans",)

    def submission(self) -> tuple[str, dict]:
        script = f"""
            X = read($X)
            X = X[, 1:{CARRIED_COLUMNS}]
            L = 2 + sin(X %*% cos(seq(1, ncol(X)) %*% t(seq(1, {self.left})) * $rate))
            R = {f"2 + cos(X %*% sin(seq(1, ncol(X)) %*% t(seq(1, {self.right})) * $rate))" if self.right else "L"}
            G = t(L) %*% R / nrow(X)
            write(rowSums(sqrt(G %*% matrix(1, rows = ncol(G), cols = 1) %*% t(seq(1, {CENTRAL_COLUMNS})))), $sums)
        """
        return script, {"X": "loans", "rate": self.rate, "sums": "sums"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        def angles(columns: int) -> np.ndarray:
            return np.outer(np.arange(1, CARRIED_COLUMNS + 1), np.arange(1, columns + 1)) * self.rate

        total = 0
        for part in parts["loans"]:
            x = part[:, :CARRIED_COLUMNS]
            left = 2 + np.sin(x @ np.cos(angles(self.left)))
            total += (2 + np.cos(x @ np.sin(angles(self.right))) if self.right else left).sum(axis=1) @ left
        means = total / sum(map(len, parts["loans"]))
        return {"sums": np.sqrt(means)[:, None] * np.sqrt(np.arange(1, CENTRAL_COLUMNS + 1)).sum()}

    def rows(self, book: Book, site: str, edition: int) -> int:
        return len(book.part("loans", site, edition))


@dataclass(frozen=True)
class Weighted:
    """X'WX of all the dense columns, under a weight that no other job shares."""

    rate: float
    datasets = ("loans",)

    def submission(self) -> tuple[str, dict]:
        script = f"""
            X = read($X)
            X = X[, 1:{jobs.DENSE_COLUMNS}]
            write(rowSums(abs(t(X) %*% (X * (10 + sin(X[, 1] * $rate))))), $sums)
        """
        return script, {"X": "loans", "rate": self.rate, "sums": "sums"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        dense = (part[:, : jobs.DENSE_COLUMNS] for part in parts["loans"])
        gram = sum(x.T @ (x * (10 + np.sin(x[:, :1] * self.rate))) for x in dense)
        return {"sums": np.abs(gram).sum(axis=1, keepdims=True)}

    def rows(self, book: Book, site: str, edition: int) -> int:
        return len(book.part("loans", site, edition))


@dataclass(frozen=True)
class Reweighted:
    """X'WX under a new weight in each iteration. It joins no batch and keeps nothing, so no step waits or repeats."""

    iterations: int
    rate: float
    datasets = ("loans",)

    def submission(self) -> tuple[str, dict]:
        script = f"""
            X = read($X)
            X = X[, 1:{TABLED_COLUMNS}]
            b = matrix(0.01, rows = ncol(X), cols = 1)
            path = matrix(0, rows = {self.iterations}, cols = ncol(X))
            for (i in 1:{self.iterations}) {{
              H = t(X) %*% (X * (2 + cos(i * $rate) + tanh(X %*% b) / 2)) / nrow(X)
              path[i, ] = sqrt(colSums(H * H))
              b = 0.01 * cos(i * $rate + seq(1, ncol(X))) + 0.001 * tanh(t(path[i, ]))
            }}
            write(path, $path)
        """
        return script, {"X": "loans", "rate": self.rate, "path": "path"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        x = np.vstack([part[:, :TABLED_COLUMNS] for part in parts["loans"]])
        b, path = np.full(TABLED_COLUMNS, 0.01), []
        for i in range(1, self.iterations + 1):
            weights = 2 + np.cos(i * self.rate) + np.tanh(x @ b) / 2
            path.append(np.linalg.norm((x.T * weights) @ x / len(x), axis=0))
            b = 0.01 * np.cos(i * self.rate + np.arange(1, TABLED_COLUMNS + 1)) + 0.001 * np.tanh(path[-1])
        return {"path": np.array(path)}

    def rows(self, book: Book, site: str, edition: int) -> int:
        return len(book.part("loans", site, edition))


@dataclass(frozen=True)
class ManySums:
    """Each sum has a line of its own in the boundary log, so a few dozen of these jobs fill a segment."""

    dataset: str
    start: float

    @property
    def datasets(self) -> tuple[str, ...]:
        return (self.dataset,)

    def submission(self) -> tuple[str, dict]:
        sums = " + ".join(f"mean(cos(x * {k / SUMS} + w))" for k in range(1, SUMS + 1))
        script = f"""
            X = read($X)
            x = X[, 1]
            w = $start
            for (i in 1:{SUMMING_ITERATIONS}) {{
              w = w + ({sums}) / {100 * SUMS}
            }}
            write(w, $w)
        """
        return script, {"X": self.dataset, "start": self.start, "w": "w"}

    def answer(self, parts: dict[str, list[np.ndarray]]) -> dict[str, np.ndarray]:
        angles = np.vstack([part[:, :1] for part in parts[self.dataset]]) * np.arange(1, SUMS + 1) / SUMS
        cosine, sine, w = np.cos(angles).mean(), np.sin(angles).mean(), self.start
        for _ in range(SUMMING_ITERATIONS):
            w += (cosine * np.cos(w) - sine * np.sin(w)) / 100
        return {"w": np.array([[w]])}

    def rows(self, book: Book, site: str, edition: int) -> int:
        return len(book.part(self.dataset, site, edition))


Work = Model | Carrier | Chain | Products | Joined | Probe | Wide | Weighted | Reweighted | ManySums | ModellersLoop


def forced_plan(work: Work) -> dict:
    loops = getattr(work, "loops", None)
    return {"force": {"loops": loops}} if loops else {}


def sites_of(work: Work, book: Book) -> set[str]:
    return {site for dataset in work.datasets for site in book.holders(dataset)}


@cache
def _cohort_rows(book: Book, site: str, edition: int, cohort: Cohort) -> int:
    return int(cohort.mask(book.part("loans", site, edition)).sum())
