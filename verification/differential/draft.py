"""A script that is being written, and run as it is written, so that its author can look at any value."""

import re
from contextlib import contextmanager
from dataclasses import dataclass
from random import Random

import numpy as np

from . import books
from .arithmetic import Double
from .interpreter import Interpreter
from .syntax import braced, parse, parse_expression, show

THRESHOLD = 50


@dataclass(frozen=True, eq=False)
class Cohort:
    """Rows of the book: all of them, or those of a parent that the 0/1 variable `select` keeps."""

    lender: np.ndarray
    parent: "Cohort | None" = None
    select: str = ""


@dataclass(frozen=True)
class Shape:
    """The type of an expression. `rows` is a cohort for a row value, and a scalar has neither rows nor columns."""

    rows: Cohort | int | None = None
    cols: int | None = None

    @property
    def is_at_sites(self) -> bool:
        return isinstance(self.rows, Cohort)


SCALAR = Shape()


def literal(value: float, digits=3) -> str:
    text = repr(float(f"{value:.{digits}g}")).replace("nan", "NaN").replace("inf", "Inf")
    text = text.removesuffix(".0") if abs(value) < 1e6 else text
    return f"({text})" if text[0] == "-" else text


def literal_matrix(values: np.ndarray, digits=3) -> str:
    cells = " ".join(literal(cell, digits).strip("()") for cell in values.ravel())
    return f'matrix("{cells}", rows={values.shape[0]}, cols={values.shape[1]})'


def splits_lawfully(test: np.ndarray, cohort: Cohort) -> bool:
    """Whether each column of a test takes, and leaves, no rows or enough at every lender."""
    for lender in np.unique(cohort.lender):
        part = test[cohort.lender == lender] != 0
        counts = np.r_[part.sum(axis=0), (~part).sum(axis=0)]
        if ((counts > 0) & (counts < THRESHOLD)).any():
            return False
    return True


def sums_lawfully(terms: np.ndarray, cohort: Cohort) -> bool:
    """A rough copy of the privacy rules. It only steers the generator: a script that the gate refuses tests nothing."""
    for lender in np.unique(cohort.lender):
        part = terms[cohort.lender == lender]
        if len(part) < THRESHOLD:
            return False
        sizes = np.sort(np.abs(np.nan_to_num(part)), axis=0)
        shares = np.divide(sizes, sizes[-1], out=np.zeros_like(sizes), where=sizes[-1] > 0)
        if (shares[-2:].sum(axis=0) > 0.8 * shares.sum(axis=0)).any():
            return False
    if len(terms) == 0:
        return True
    usual = np.sort(terms, axis=0)[len(terms) // 2]
    tests = terms != 0, np.isfinite(terms), (terms == usual) | (terms != terms)
    return all(splits_lawfully(test, cohort) for test in tests)


def crosses_lawfully(left: np.ndarray, right: np.ndarray, cohort: Cohort) -> bool:
    """Whether each cell of a product over the rows has no rows behind it, or enough, at every lender."""
    for lender in np.unique(cohort.lender):
        here = cohort.lender == lender
        counts = (left[here] != 0).T @ (1.0 * (right[here] != 0))
        if ((counts > 0) & (counts < THRESHOLD)).any():
            return False
    return True


class Draft:
    def __init__(self, random: Random, book: books.Book):
        self.random, self.book = random, book
        self.everyone = Cohort(book.lender)
        self.scope: dict[str, Shape] = {}
        self._interpreter = Interpreter(books.read, Double())
        self._header, self._lines, self._tables, self._names = [], [], {}, 0

    def text(self) -> str:
        return show(parse("\n".join(self._header + self._lines))) + "\n"

    def value(self, expression: str):
        return self._interpreter.run(parse_expression(expression))

    def emit(self, statement: str) -> None:
        self._interpreter.run(parse(statement))
        self._lines.append(statement)

    def declare(self, statement: str) -> None:
        """Puts a statement at the top of the script, outside any block."""
        self._interpreter.run(parse(statement))
        self._header.append(statement)

    def fresh(self, stem: str) -> str:
        self._names += 1
        return f"{stem}{self._names}"

    def bind(self, expression: str, shape: Shape | None = None) -> str:
        """A variable that holds the expression. With a shape, later expressions may use it again."""
        if expression.isidentifier():
            return expression
        name = self.fresh("v")
        self.emit(f"{name} = {expression}")
        if shape:
            self.scope[name] = shape
        return name

    def table(self, table: str, cohort: Cohort) -> str:
        if table not in self._tables:
            self._tables[table] = table
            self.declare(f'{table} = read("{self.book.dataset(table)}")')
        if cohort.parent is None:
            return table
        if (table, cohort) not in self._tables:
            self._tables[table, cohort] = self.bind(self.filtered(self.table(table, cohort.parent), cohort))
        return self._tables[table, cohort]

    def filtered(self, expression: str, cohort: Cohort) -> str:
        return f'removeEmpty(target={expression}, margin="rows", select={cohort.select})'

    def cohort(self, parent: Cohort, test: str) -> Cohort:
        select = self.bind(test)
        return Cohort(parent.lender[self.value(select)[:, 0] != 0], parent, select)

    def variables_in(self, expression: str) -> list[str]:
        return sorted(set(re.findall(r"[A-Za-z]\w*", expression)) & self._interpreter.variables.keys())

    @contextmanager
    def block(self):
        """Collects statements for a body, and then forgets what they did. Gives a list that will hold its text."""
        saved = self._lines, dict(self.scope), dict(self._tables), dict(self._interpreter.variables)
        self._lines, body = [], []
        try:
            yield body
            body.append(braced("\n".join(self._lines)))
        finally:
            read = {name: name for name in self._tables if isinstance(name, str)}
            values = {name: self._interpreter.variables[name] for name in read}
            self._lines, self.scope, self._tables, self._interpreter.variables = saved
            self._tables |= read
            self._interpreter.variables |= values
