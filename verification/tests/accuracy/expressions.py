"""Random well-typed expressions, each as DML text and as a NumPy function of the variables."""

import operator
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

import numpy as np

WIDTH = 8  # of the dense table. The coded one holds a code from 1 to 3, a 0/1 flag and a positive weight.


@dataclass(frozen=True)
class Expr:
    text: str
    value: Callable[[dict], np.ndarray | float]


@dataclass(frozen=True)
class Rows:
    """A set of rows, by the variables that hold its dense and its coded columns."""

    dense: str
    coded: str


@dataclass(frozen=True)
class Shape:
    """`rows` is a number for a central matrix. A scalar has neither rows nor columns."""

    rows: Rows | int | None = None
    cols: int | None = None


SCALAR = Shape()

# Every function is defined everywhere and grows slowly, so that most scripts stay finite.
UNARY = {
    "(-{0})": np.negative,
    "abs({0})": np.abs,
    "tanh({0})": np.tanh,
    "sin({0})": np.sin,
    "cos({0})": np.cos,
    "atan({0})": np.arctan,
    "({0} ^ 2)": np.square,
    "exp(sin({0}))": lambda x: np.exp(np.sin(x)),
    "sqrt(1 + abs({0}))": lambda x: np.sqrt(1 + np.abs(x)),
    "log(2 + abs({0}))": lambda x: np.log(2 + np.abs(x)),
    "(1 / (1 + exp(-{0})))": lambda x: 1 / (1 + np.exp(-x)),
    "((1 + abs({0})) ^ -0.7)": lambda x: (1 + np.abs(x)) ** -0.7,
}
BINARY = [
    *2
    * [("({0} + {1})", operator.add), ("({0} - 0.7 * {1})", lambda x, y: x - 0.7 * y), ("({0} * {1})", operator.mul)],
    ("({0} / (1 + abs({1})))", lambda x, y: x / (1 + np.abs(y))),
    ("max({0}, {1})", np.maximum),
    ("min({0}, {1})", np.minimum),
]
ALONG = {"Sums": np.sum, "Means": np.mean, "Maxs": np.max, "Mins": np.min}


def apply(template: str, function: Callable, *inputs: Expr) -> Expr:
    text = template.format(*(each.text for each in inputs))
    return Expr(text, lambda variables: function(*(each.value(variables) for each in inputs)))


def variable(name: str) -> Expr:
    return Expr(name, lambda variables: variables[name])


def columns(matrix: Expr, first: int, count: int) -> Expr:
    span = f"{first + 1}" if count == 1 else f"{first + 1}:{first + count}"
    return apply("{0}[, " + span + "]", lambda x: x[:, first : first + count], matrix)


def _group_means(values: np.ndarray, groups: np.ndarray) -> np.ndarray:
    """In DML the mean of an empty group is 0."""
    return np.array([[values[groups == k].mean() if k in groups else 0] for k in (1, 2, 3)])


class Expressions:
    def __init__(self, random: Random, scope: dict[str, Shape], row_sets: list[Rows]):
        self.random, self.scope, self.row_sets = random, scope, row_sets

    def of(self, shape: Shape, depth: int) -> Expr:
        if depth <= 0:
            return self._leaf(shape)
        makers = [self._unary, self._binary]
        if shape == SCALAR:
            makers += [self._total, self._total, self._summary]
        elif isinstance(shape.rows, Rows):
            makers += [self._binary, self._product, self._bound, self._selected, self._row_function]
        else:
            makers += [self._cross, self._cross, self._column_aggregate, self._product, self._bound]
            makers += [self._rearranged, self._solved]
        return self.random.choice(makers)(shape, depth - 1)

    def filter(self, rows: Rows) -> Expr:
        """A 0/1 column that keeps, and leaves, a good part of the rows."""
        dense = columns(variable(rows.dense), self.random.randrange(WIDTH), 1)
        code, flag = (columns(variable(rows.coded), at, 1) for at in (0, 1))
        limit, level = round(self.random.uniform(-0.3, 0.6), 3), self.random.randint(1, 3)
        return self.random.choice(
            [
                apply(f"({{0}} > {limit})", lambda x: 1.0 * (x > limit), dense),
                apply(f"({{0}} <= {limit})", lambda x: 1.0 * (x <= limit), dense),
                apply(f"({{0}} != {level})", lambda x: 1.0 * (x != level), code),
                apply(f"(({{0}} == {level}) | {{1}})", lambda x, f: 1.0 * ((x == level) | (f != 0)), code, flag),
                apply(f"(({{0}} != {level}) & !{{1}})", lambda x, f: 1.0 * ((x != level) & (f == 0)), code, flag),
                flag,
            ]
        )

    def size(self) -> int:
        return self.random.choice([1, 1, 2, 3, 3, 4, 5])

    def _leaf(self, shape: Shape) -> Expr:
        known = [name for name, each in self.scope.items() if each == shape]
        if known and self.random.random() < 0.75:
            return variable(self.random.choice(known))
        if isinstance(shape.rows, Rows):
            if shape.cols == 1 and self.random.random() < 0.25:
                return columns(variable(shape.rows.coded), self.random.choice([0, 2]), 1)
            return columns(variable(shape.rows.dense), self.random.randint(0, WIDTH - shape.cols), shape.cols)
        cells = [round(self.random.uniform(-1.5, 1.5), 4) for _ in range((shape.rows or 1) * (shape.cols or 1))]
        if shape == SCALAR:
            return Expr(f"({cells[0]})", lambda _: np.float64(cells[0]))
        text = f'matrix("{" ".join(map(str, cells))}", rows = {shape.rows}, cols = {shape.cols})'
        return Expr(text, lambda _: np.reshape(cells, (shape.rows, shape.cols)))

    def _unary(self, shape, depth):
        return apply(*self.random.choice(list(UNARY.items())), self.of(shape, depth))

    def _binary(self, shape, depth):
        """The right side may be a scalar, or a row or a column to broadcast."""
        others = [shape, shape, SCALAR]
        if shape != SCALAR and shape.rows != 1 and shape.cols != 1:
            others += [Shape(1, shape.cols), Shape(shape.rows, 1)]
        other = self.of(self.random.choice(others), depth)
        return apply(*self.random.choice(BINARY), self.of(shape, depth), other)

    def _product(self, shape, depth):
        inner = self.size()
        left, right = self.of(Shape(shape.rows, inner), depth), self.of(Shape(inner, shape.cols), depth)
        return apply("({0} %*% {1})", operator.matmul, left, right)

    def _bound(self, shape, depth):
        if shape.cols == 1:
            return self._product(shape, depth)
        width = self.random.randint(1, shape.cols - 1)
        left = self.of(Shape(shape.rows, width), depth)
        if isinstance(shape.rows, Rows) and width == shape.cols - 1 and self.random.random() < 0.5:
            template = f"cbind({{0}}, matrix(1, rows = nrow({shape.rows.dense}), cols = 1))"
            return apply(template, lambda x: np.column_stack([x, np.ones(len(x))]), left)
        right = self.of(Shape(shape.rows, shape.cols - width), depth)
        return apply("cbind({0}, {1})", lambda *parts: np.hstack(parts), left, right)

    def _selected(self, shape, depth):
        rows, value = self.filter(shape.rows), self.of(shape, depth)
        if shape.cols == 1 and self.random.random() < 0.5:
            return apply("ifelse({0}, {1}, {2})", np.where, rows, value, self.of(shape, depth))
        return apply("({0} * {1})", operator.mul, value, rows)

    def _row_function(self, shape, depth):
        code = columns(variable(shape.rows.coded), 0, 1)
        if shape.cols == 3 and self.random.random() < 0.4:
            return apply('outer({0}, t(seq(1, 3)), "==")', lambda x: 1.0 * (x == np.arange(1, 4)), code)
        if shape.cols > 1:
            return apply(
                "({0} - colMeans({1}))", lambda x, y: x - y.mean(axis=0), *(self.of(shape, depth) for _ in "xy")
            )
        name, function = self.random.choice(list(ALONG.items()))
        wide, dense = self.of(Shape(shape.rows, self.size()), depth), variable(shape.rows.dense)
        return self.random.choice(
            [
                *3 * [apply(f"row{name}({{0}})", lambda x: function(x, axis=1, keepdims=True), wide)],
                apply("rowSds({0})", lambda x: x.std(axis=1, ddof=1, keepdims=True), dense),
                apply("replace(target = {0}, pattern = 2, replacement = -1)", lambda x: np.where(x == 2, -1, x), code),
                apply("floor(min(max({0}, -0.5), 1.5))", lambda x: np.floor(x.clip(-0.5, 1.5)), columns(dense, 0, 1)),
            ]
        )

    def _cross(self, shape, depth):
        rows = self.random.choice(self.row_sets)
        left, right = self.of(Shape(rows, shape.rows), depth), self.of(Shape(rows, shape.cols), depth)
        product = self.random.choice(["(t({0}) %*% {1})", "t(t({1}) %*% {0})"])
        return apply(f"({product} / nrow({rows.dense}))", lambda x, y: x.T @ y / len(x), left, right)

    def _column_aggregate(self, shape, depth):
        rows = self.random.choice(self.row_sets)
        code, flag = (columns(variable(rows.coded), at, 1) for at in (0, 1))
        if (shape.rows, shape.cols) == (3, 1):
            template = 'aggregate(target = {0}, groups = {1}, fn = "mean", ngroups = 3)'
            target = self.of(Shape(rows, 1), depth)
            return apply(template, _group_means, target, code)
        if (shape.rows, shape.cols) == (3, 2):
            template = "(table({0}, {1} + 1, 3, 2) / 1000)"
            return apply(template, lambda g, f: (g == [1, 2, 3]).T @ (f == [0, 1]).astype(float) / 1000, code, flag)
        if shape.rows != 1:
            return self._cross(shape, depth)
        template, function = self.random.choice(
            [
                ("colMeans({0})", lambda x: x.mean(axis=0)),
                ("(colSums({0}) / 1000)", lambda x: x.sum(axis=0) / 1000),
                ("colVars({0})", lambda x: x.var(axis=0, ddof=1)),
                ("colSds({0})", lambda x: x.std(axis=0, ddof=1)),
            ]
        )
        return apply(template, lambda x: function(x)[None], self.of(Shape(rows, shape.cols), depth))

    def _rearranged(self, shape, depth):
        same, flipped = self.of(shape, depth), self.of(Shape(shape.cols, shape.rows), depth)
        return self.random.choice(
            [
                *2 * [apply("t({0})", np.transpose, flipped)],
                apply("rev({0})", np.flipud, same),
                apply("cumsum({0})", lambda x: x.cumsum(axis=0), same),
                apply(f"(diag(seq(1, {shape.rows})) %*% {{0}})", lambda x: np.arange(1, len(x) + 1)[:, None] * x, same),
            ]
        )

    def _solved(self, shape, depth):
        if shape.cols != 1:
            return self._cross(shape, depth)
        design = self.of(Shape(self.random.choice(self.row_sets), shape.rows), depth)
        template = f"solve((t({{0}}) %*% {{0}}) / 1000 + diag(matrix(1, rows = {shape.rows}, cols = 1)), {{1}})"
        return apply(
            template, lambda x, b: np.linalg.solve(x.T @ x / 1000 + np.eye(len(b)), b), design, self.of(shape, depth)
        )

    def _total(self, _, depth):
        rows = self.random.choice(self.row_sets)
        column, wide = self.of(Shape(rows, 1), depth), self.of(Shape(rows, self.size()), depth)
        return self.random.choice(
            [
                apply("mean({0})", np.mean, wide),
                apply("(sum({0}) / 1000)", lambda x: x.sum() / 1000, wide),
                apply("sd({0})", lambda x: x.std(ddof=1), column),
                apply("var({0})", lambda x: x.var(ddof=1), wide),
                apply("(sum({0} * {1}) / sum({1}))", lambda x, f: (x * f).sum() / f.sum(), column, self.filter(rows)),
                apply("max({0})", np.max, columns(variable(rows.coded), 0, 1)),
            ]
        )

    def _summary(self, _, depth):
        shape = Shape(self.size(), self.size())
        template, function = self.random.choice(
            [("sum({0})", np.sum), ("max({0})", np.max), ("min({0})", np.min), ("mean({0})", np.mean)]
        )
        return apply(template, function, self.of(shape, depth))
