"""Random scripts on a lender's and a partner's columns together. Each side does anything to its own, and they meet linearly."""

from contextlib import contextmanager
from random import Random

import numpy as np

from . import books
from .draft import Cohort, Draft, Shape
from .functions import Undefined
from .scripts import Grammar

SIDES = ("", books.AT_PARTNER)
# Mostly tame ones, since a masked product refuses a column that has gaps or extreme values.
TABLES = [*books.MIXED, *books.MIXED[:3], *books.MIXED[:2], "uneven", "features", "unruly"]


def random_join(seed: int, book: books.Book) -> str:
    random = Random(f"join {seed}")
    while True:
        try:
            with np.errstate(all="ignore"):
                script = JoinGrammar(SidedDraft(random, book)).script()
        except Undefined:
            continue
        if len({name.startswith(books.AT_PARTNER) for name in books.datasets_of(script)}) == len(SIDES):
            return script


class SidedDraft(Draft):
    """Reads the tables of one side at a time. Between the sides, `side` is None."""

    side: str | None = None

    def table(self, table: str, cohort: Cohort) -> str:
        return super().table((self.side or "") + table.removeprefix(books.AT_PARTNER), cohort)


class JoinGrammar(Grammar):
    def __init__(self, draft: SidedDraft):
        super().__init__(draft)
        self._tables = {side: [self.pick(TABLES)] for side in SIDES}

    @contextmanager
    def on_one_side(self):
        """Hides the variables, which may hold the other side's columns."""
        if self.draft.side is not None:
            yield
            return
        outer = self.draft.scope, self.tables
        self.draft.side = self.pick(SIDES)
        self.draft.scope, self.tables = {}, self._tables[self.draft.side]
        try:
            yield
        finally:
            self.draft.side, (self.draft.scope, self.tables) = None, outer

    def of(self, shape: Shape, depth: int) -> str:
        if self.draft.side is not None or not shape.is_at_sites:
            return super().of(shape, depth)
        if depth <= 0 and self.chance(0.6):
            return self.leaf(shape)
        productions = [self.added] * 3 + [self.side_by_side] * 5 * (shape.cols > 1)
        if depth > 0:
            productions += [self.rescaled, self.product] * 3 + [self.centred, self.weighted, self.rearranged]
        return self.draft.bind(self.pick(productions)(shape, depth - 1), shape)

    def columns(self, shape: Shape) -> str:
        if self.draft.side is not None:
            return super().columns(shape)
        with self.on_one_side():
            return self.pick([self.summand] * 4 + [self.of])(shape, self.pick([0, 0, 0, 1, 2]))

    def finite(self, expression: str, shape: Shape) -> str:
        """No site could test a value that spans both."""
        return expression if self.draft.side is None and shape.is_at_sites else super().finite(expression, shape)

    def test(self, shape: Shape, depth: int) -> str:
        with self.on_one_side():
            return super().test(shape, depth)

    def weights(self, cohort: Cohort, depth: int) -> str:
        with self.on_one_side():
            return super().weights(cohort, depth)

    def code(self, cohort: Cohort) -> str:
        with self.on_one_side():
            return super().code(cohort)

    def added(self, shape: Shape, depth: int) -> str:
        return f"({self.of(shape, depth)} {self.pick('+-')} {self.columns(shape)})"

    def side_by_side(self, shape: Shape, depth: int) -> str:
        left = self.random.randint(1, shape.cols - 1)
        return f"cbind({self.of(Shape(shape.rows, left), depth)}, {self.columns(Shape(shape.rows, shape.cols - left))})"

    def centred(self, shape: Shape, depth: int) -> str:
        ways = ["({0} - colMeans({0}))", "({0} - mean({0}))", "(({0} - colMeans({0})) / colSds({0}))"]
        return self.pick(ways).format(self.draft.bind(self.of(shape, depth)))

    def weighted(self, shape: Shape, depth: int) -> str:
        return f"({self.of(shape, depth)} * {self.weights(shape.rows, 0)})"
