"""Random sums and fits on the columns of `repeats.py`, whose results rest on their last digits.

Many scripts on one book ask for the same X'X, so that the sites keep it, share it, and add appended rows to it.
"""

from random import Random

import numpy as np

from . import books, repeats
from .designs import CONJUGATE_GRADIENT, STEPS
from .draft import Draft, literal
from .functions import Undefined

PRODUCTS = (
    "t({a}) %*% {b}",
    "t({a}) %*% {b}",
    "t(colSums({a} * {b}))",
    "t({a} * {w}) %*% {b}",
    "t({a} - {shift}) %*% {b}",
    "t(min({a}, 1000)) %*% ({b} * {w})",
    "t({a}) %*% (cbind({b}, {b} * {w}) %*% matrix(0.7, rows=2, cols=1))",
    "t(cbind({a}, {b})) %*% cbind({a}, {b})",
    "t(cbind({a}, {b}) * {w}) %*% cbind({a}, {b})",
)


def random_ledger(seed: int, book: books.Book) -> str:
    random = Random(f"ledger {seed}")
    while True:
        try:
            with np.errstate(all="ignore"):
                return Ledger(Draft(random, book)).script()
        except (Undefined, np.linalg.LinAlgError):
            continue


class Ledger:
    def __init__(self, draft: Draft) -> None:
        self.draft, self.random = draft, draft.random

    def script(self) -> str:
        self.random.choice([self.net, self.net, self.fit, self.fit, self.moment])()
        self.draft.emit('write(b, "out1")')
        return self.draft.text()

    def read(self, table: str) -> str:
        return self.draft.table(table, self.draft.everyone)

    def net(self) -> None:
        table, pick = self.read(books.POSTINGS), self.random.choice
        amounts = f"{table}[, {pick([repeats.AMOUNT, repeats.FEE])}]"
        wide = f"cbind({', '.join([amounts] + [f'{table}[, {repeats.RATE}] + {more}' for more in range(40)])})"
        product = pick(PRODUCTS).format(
            a=self.draft.bind(pick([amounts, amounts, f"{table}[, {repeats.AMOUNT}:{repeats.RATE}]", wide])),
            b=f"{table}[, {repeats.SIDE}]",
            w=f"{table}[, {repeats.SHARE}]",
            shift=literal(self.random.uniform(0, 20)),
        )
        name = self.draft.bind(product)
        self.late_digits(f"{name}[1, ncol({name})]", self.random.randint(0, 4))

    def late_digits(self, number: str, dropped: int) -> None:
        known = literal(self.draft.value(number)[0, 0], dropped) if dropped else "0"
        self.draft.emit(f"b = {number} - {known}")

    def design(self) -> None:
        table, codes = self.read(books.RATES), self.read("codes")
        wide = f"min(replace(target={table}, pattern=NaN, replacement=0), {self.random.randint(1000, 9999)})"
        self.draft.emit(f"X = {self.random.choice([f'{table}[, 1:2]', f'{table}[, 1:5]', f'{table}[, 1:8]', wide])}")
        self.draft.emit(f"y = {self.read('labels')}[, {books.REAL}]")
        if self.random.random() < 0.5:
            for name in "Xy":
                self.draft.emit(f'{name} = removeEmpty(target={name}, margin="rows", select={codes}[, {books.IN_SEGMENT}] == 0)')
        self.draft.emit(self.random.choice(["X = (X - colMeans(X)) / colSds(X)", "X = X - colMeans(X)"]))

    def fit(self) -> None:
        self.design()
        self.draft.emit(f"penalty = nrow(X) * {literal(10 ** self.random.uniform(-5.5, -2.5))}")
        solved = "b = solve(t(X) %*% X + diag(matrix(penalty, rows=ncol(X), cols=1)), t(X) %*% y)"
        iterated = CONJUGATE_GRADIENT.format(goal="1e-24", turns=200, step=STEPS[0])
        self.draft.emit(self.random.choice([solved, solved, iterated]))

    def moment(self) -> None:
        self.design()
        self.draft.emit("G = t(X) %*% X")
        row, col = (self.random.randint(1, min(self.draft.value("X").shape[1], 6)) for _ in range(2))
        self.late_digits(f"G[{row}, {col}]", self.random.randint(2, 6))
