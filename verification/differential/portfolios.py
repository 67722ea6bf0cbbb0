"""The grammar of `scripts.py` on aged books, with text columns, `lapply`, folds and long fits."""

from random import Random

import numpy as np

from . import aging, books
from .draft import SCALAR, Cohort, Draft, Shape
from .functions import Undefined
from .scripts import Grammar

# Each leaves its coefficients in {w}.
LONG_FITS = (
    """for (penalty in 1:6) {{
      for (turn in 1:6) {{
        p = 1 / (1 + exp(-({X} %*% {w})))
        H = t({X}) %*% ({X} * (p * (1 - p))) + diag(0 * {w} + 60 / penalty)
        {w} = {w} - solve(H, t({X}) %*% (p - {y}) + 60 / penalty * {w})
      }}
    }}""",
    "for (turn in 1:150) {w} = {w} - 0.5 * t({X}) %*% (sigmoid({X} %*% {w}) - {y}) / nrow({X})",
    "for (turn in 1:40) {w} = {w} - 0.2 * t({X}) %*% min(max({X} %*% {w} - {y}, -0.7), 0.7) / nrow({X})",
    """for (penalty in 1:4) {{
      A = t({X}) %*% {X} + diag(0 * {w} + penalty); r = t({X}) %*% {y} - A %*% {w}; d = r; turn = 0
      while (turn < 30 & sum(r * r) > 1e-18) {{
        rr = sum(r * r); q = A %*% d; a = rr / sum(d * q)
        {w} = {w} + a * d; r = r - a * q; d = r + sum(r * r) / rr * d; turn = turn + 1
      }}
      {w} = min({w}, 0.05)
    }}""",
    """score = 0 * {y}
    for (turn in 1:250) {{
      step = 0.3 * t({X}) %*% ({y} - sigmoid(score)) / nrow({X}); score = score + {X} %*% step; {w} = {w} + step
    }}
    {w} = {w} * mean((score > 0) == {y})""",
)


def random_portfolio(seed: int, book: books.Book) -> str:
    random = Random(f"portfolio {seed}")
    while True:
        try:
            with np.errstate(all="ignore"):
                return PortfolioGrammar(Draft(random, book)).script()
        except Undefined:
            continue


class PortfolioGrammar(Grammar):
    def any_test(self, shape: Shape, depth: int) -> str:
        if not isinstance(shape.rows, Cohort) or self.chance(0.7):
            return super().any_test(shape, depth)
        at = self.random.randrange(len(aging.LEVELS))
        column = f"{self.draft.table(books.TEXT, shape.rows)}[, {at + 1}]"
        ways = ['({0} == "{1}")', '({0} != "{1}")', 'is.element({0}, list("{1}", "{2}"))', "(!is.na({0}))"]
        return self.pick(ways).format(column, *self.random.sample(aging.LEVELS[at], 2))

    def aggregate(self, shape: Shape, depth: int) -> str:
        if self.chance(0.55):
            return super().aggregate(shape, depth)
        ways = [self.of_closed_loans] * 9 + [self.over_folds] * 5 + [self.for_each_segment] * 5
        ways += [self.by_level] * 3 + [self.long_fit]
        matrix = self.pick(ways)(Shape(1, 1) if shape == SCALAR else shape, self.draft.everyone, min(depth, 2))
        return f"as.scalar({matrix})" if shape == SCALAR else matrix

    def factors(self, shape: Shape, cohort: Cohort, depth: int) -> list[str]:
        """Two row values whose product over the rows has the shape."""
        assert isinstance(shape.rows, int)
        depths = (self.random.randint(0, max(depth, 0)) for _ in range(2))
        return [self.draft.bind(self.summand(Shape(cohort, cols), next(depths))) for cols in (shape.rows, shape.cols)]

    def of_closed_loans(self, shape: Shape, cohort: Cohort, depth: int) -> str:
        left, right = self.factors(shape, cohort, depth - 1)
        closed = self.draft.bind(f"{self.draft.table('codes', cohort)}[, {books.IN_SEGMENT}]")
        ways = [
            "(t({0} * {2}) %*% {1})",
            "(t(colSums({0} * {2})) %*% colSums({1} * {2}) / sum({2}))",
            "((t({0}) %*% {2}) %*% solve(t({2}) %*% {2}, t({2}) %*% {1}))",
        ]
        return self.pick(ways).format(left, right, closed)

    def by_level(self, shape: Shape, cohort: Cohort, depth: int) -> str:
        left, right = self.factors(shape, cohort, depth)
        levels = self.draft.bind(f"toOneHot({self.draft.table(books.TEXT, cohort)}[, 1], {len(aging.LEVELS[0])})")
        return f"((t({left}) %*% {levels} / colSums({levels})) %*% (t({levels}) %*% {right}))"

    def over_folds(self, shape: Shape, cohort: Cohort, depth: int) -> str:
        """Only the sites know their folds. So the result is one that any folds give, if all tables have the same."""
        left, right = self.factors(shape, cohort, depth)
        count, seed, total = self.random.randint(2, 3), self.random.randint(0, 9), self.draft.fresh("v")
        test, times = self.pick([("==", 1), ("!=", count - 1)])
        ours, theirs = (
            f"(fold({count}, {seed}, {self.draft.table(table, cohort)}) {test} part)" for table in ("codes", "labels")
        )
        ways = [
            "t({0} * {2}) %*% ({1} * {3})",
            't(removeEmpty(target={0}, margin="rows", select={2})) %*% removeEmpty(target={1}, margin="rows", select={3})',
        ]
        self.draft.emit(f"{total} = matrix(0, rows={shape.rows}, cols={shape.cols})")
        self.draft.emit(f"for (part in 1:{count}) {total} += {self.pick(ways).format(left, right, ours, theirs)}")
        return total

    def for_each_segment(self, shape: Shape, cohort: Cohort, depth: int) -> str:
        """The calls wait for different numbers of round trips, so they end in another order than they began."""
        left, right = self.factors(shape, cohort, depth)
        function, results = self.draft.fresh("f"), self.draft.fresh("v")
        self.draft.declare(f"""
            {function} = function(double item, matrix[double] group, matrix[double] L, matrix[double] R)
                return (matrix[double] out) {{
              share = 1; turn = 0
              while (turn < {self.pick(["item", "4 - item", "2"])} & share > 0) {{
                share = mean((group == item) * atan(share + group)); turn = turn + 1
              }}
              out = share * t(L) %*% (R * (group == item))
            }}""")
        segment = f"{self.draft.table('codes', cohort)}[, {books.SEGMENT}]"
        self.draft.emit(f'{results} = lapply(list(1, 2, 3), "{function}", {segment}, {left}, {right})')
        first, second = (f"as.matrix({results}[{item}])" for item in self.random.sample([1, 2, 3], 2))
        return self.pick([first, f"({first} + 2 * {second})"])

    def long_fit(self, shape: Shape, cohort: Cohort, depth: int) -> str:
        assert isinstance(shape.rows, int)
        features, weights = self.draft.table("features", cohort), self.draft.fresh("v")
        width = min(self.draft.book.tables["features"].shape[1], 6)
        design = self.draft.bind(f"{features}[, 1:{width}]")
        label = self.draft.bind(f"{self.draft.table('labels', cohort)}[, {books.BINARY}]")
        self.draft.emit(f"{weights} = matrix(0, rows={width}, cols=1)")
        self.draft.emit(self.pick(LONG_FITS).format(X=design, y=label, w=weights))
        means = f"colMeans({self.summand(Shape(cohort, shape.cols), depth)})"
        return f"({self.constant(Shape(shape.rows, width))} %*% {weights} %*% {means})"
