"""Random uses of the X'X of many columns that are filled, capped and curved. All runs of such a job share one table.

The columns are made sensitive on purpose: far from zero, of few values, nearly alike, or rare enough to be withheld.
"""

from random import Random

import numpy as np

from . import books
from .draft import Draft, literal, literal_matrix
from .functions import Undefined

CONJUGATE_GRADIENT = """
    b = matrix(0, rows=ncol(X), cols=1); residual = y; r = t(X) %*% y; p = r; rr = sum(r * r); goal = rr * {goal}; i = 0
    while (i < {turns} & rr > goal) {{
      {step}
      previous = rr; rr = sum(r * r)
      p = r + (rr / previous) * p
      i = i + 1
    }}"""
STEPS = (
    "q = t(X) %*% (X %*% p) + penalty * p; alpha = rr / sum(p * q); b = b + alpha * p; r = r - alpha * q",
    "q = X %*% p; alpha = rr / (sum(q ^ 2) + penalty * sum(p ^ 2)); b = b + alpha * p\n"
    "residual = residual - alpha * q; r = t(X) %*% residual - penalty * b",
)


def random_design(seed: int, book: books.Book) -> str:
    random = Random(f"design {seed}")
    while True:
        try:
            with np.errstate(all="ignore"):
                return Design(Draft(random, book)).script()
        except (Undefined, np.linalg.LinAlgError):
            continue


class Design:
    def __init__(self, draft: Draft) -> None:
        self.draft, self.random = draft, draft.random

    def script(self) -> str:
        self.columns()
        steps = [self.fill, self.cap, self.curve]
        for step in self.random.sample(steps, 3):
            if step == self.fill or self.chance(0.6):
                step()
        self.choose_rows()
        self.draft.emit(self.random.choice(["X = (X - colMeans(X)) / colSds(X)"] * 4 + ["X = X - colMeans(X)", "n = n"]))
        if self.chance(0.3):
            self.draft.emit("X = cbind(X, matrix(1, rows=nrow(X), cols=1))")
        self.random.choice([self.solve, self.iterate, self.iterate, self.decompose, self.magnify, self.magnify])()
        self.draft.emit('write(b, "out1")')
        return self.draft.text()

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def between(self, least: float, most: float) -> str:
        """Ten to a power."""
        return literal(10 ** self.random.uniform(least, most))

    def read(self, table: str) -> str:
        return self.draft.table(table, self.draft.everyone)

    def quantiles(self, columns: str, share: float) -> str:
        return literal_matrix(np.nanquantile(self.draft.value(columns), share, axis=0)[None], 6)

    def columns(self) -> None:
        gappy, plain, codes = self.read("gappy"), self.read("mixedA"), self.read("codes")
        width = self.draft.value(gappy).shape[1]
        parts = [f"{gappy}[, 1:{min(width, 10)}]", plain, f"{codes}[, {books.GRADE}]"]
        if self.chance(0.3):
            parts.append(f"is.nan({gappy}[, 1:2])")
        if self.chance(0.6):
            # Two tails share few rows, so that the sites withhold their product.
            tails = self.draft.bind(f"{self.read('features')}[, 1:2] * {literal_matrix(np.array([[1, -1]]))}")
            parts.append(f"max({tails} - {self.quantiles(tails, 0.85)}, 0)")
        self.draft.emit(f"X = cbind({', '.join(parts)})")
        copied = self.random.choice([f"X[, {self.random.randint(1, 8)}]", f"{codes}[, {books.COIN}]"])
        apart = self.random.choice(["0", self.between(-7, -1), "1", "1"])
        while self.draft.value("X").shape[1] < self.random.choice([18, 18, 24]):
            other = f"abs({plain}[, {self.random.randint(1, 4)}] - {literal(self.random.random())})"
            self.draft.emit(f"X = cbind(X, {copied} + {apart} * {other})")
        if self.chance(0.4):
            self.draft.emit(f"X = X + {self.between(1, 7)}")
        self.draft.emit("gaps = is.nan(X)")

    def fill(self) -> None:
        self.draft.emit("known = replace(target=X, pattern=NaN, replacement=0)")
        self.draft.emit("means = colSums(known) / (nrow(X) - colSums(gaps))")
        ways = ["known + gaps * means"] * 3 + ["ifelse(gaps, means, X)", "known", "known + gaps * (means * 0.9)"]
        self.draft.emit(f"X = {self.random.choice(ways)}")

    def cap(self) -> None:
        if np.isnan(self.draft.value("X")).any() or self.chance(0.5):
            self.draft.emit(f"X = min(X, {self.quantiles('X', 0.9)} * 1.01 + 0.01)")
        else:
            self.draft.emit("reach = 2 * colSds(X); X = min(max(X, colMeans(X) - reach), colMeans(X) + reach)")

    def curve(self) -> None:
        lowest = np.floor(np.minimum(np.nanmin(self.draft.value("X"), axis=0), 0))
        positive = f"(X + {literal_matrix(1 - 2 * lowest[None], 6)})"
        ways = [f"log({positive})"] * 4 + [f"{positive} ^ 0.3", f"sqrt({positive})", f"exp(X / {self.between(5, 8)})"]
        self.draft.emit(f"X = {self.random.choice(ways)}")

    def choose_rows(self) -> None:
        self.draft.emit(f"y = {self.read('labels')}[, {books.REAL}]")
        if self.chance(0.3):
            inside = f"{self.read('codes')}[, {books.IN_SEGMENT}] == 0"
            for name in "Xy":
                self.draft.emit(f'{name} = removeEmpty(target={name}, margin="rows", select={inside})')
        self.draft.emit(f"n = nrow(X); penalty = n * {self.between(-9, -1)}")

    def solve(self) -> None:
        self.draft.emit("b = solve(t(X) %*% X + diag(matrix(penalty, rows=ncol(X), cols=1)), t(X) %*% y)")

    def iterate(self) -> None:
        goal, turns = self.random.choice([("1e-26", 300), ("1e-26", 300), ("1e-16", 300), ("0", 8)])
        self.draft.emit(CONJUGATE_GRADIENT.format(goal=goal, turns=turns, step=self.random.choice(STEPS)))

    def decompose(self) -> None:
        self.draft.emit("[values, vectors] = eigen(t(X) %*% X / n)")
        at = self.random.choice(["1", "3", "ncol(X) - 3", "ncol(X)"])
        self.draft.emit(self.random.choice([f"b = values[{at}, ]", f"b = abs(vectors[, {at}])"]))

    def magnify(self) -> None:
        """Writes only the later digits of one number."""
        self.draft.emit("G = t(X) %*% X")
        row, col = (self.random.randint(1, self.draft.value("X").shape[1]) for _ in range(2))
        ways = [f"G[{row}, {col}]", f"G[{row}, {row}]", "as.matrix(sum(G))", "as.matrix(trace(G))"]
        number = self.random.choice(ways)
        self.draft.emit(f"b = {number} - {literal(self.draft.value(number)[0, 0], self.random.randint(1, 7))}")
