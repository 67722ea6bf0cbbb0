"""The part of the typed grammar that serves every shape. Constants are drawn with an eye on the values they will meet."""

from abc import ABC, abstractmethod

import numpy as np

from . import books
from .draft import SCALAR, Cohort, Draft, Shape, literal, literal_matrix, splits_lawfully

SMOOTH = [
    "(-{0})",
    "abs({0})",
    "sqrt(abs({0}))",
    "exp({0})",
    "exp(-{0})",
    "log(1 + abs({0}))",
    "({0} ^ 2)",
    "({0} ^ 3)",
]
SMOOTH += ["sigmoid({0})", "(1 / (1 + exp(-{0})))", "tanh({0})", "atan({0})", "sin({0})", "cos({0})", "max({0}, 0)"]
PARTIAL = [
    "sqrt({0})",
    "log({0})",
    "log({0}, 10)",
    "(1 / {0})",
    "({0} ^ 0.5)",
    "({0} ^ (-1))",
    "({0} ^ (-2))",
    "(2 ^ {0})",
]
PARTIAL += ["tan({0})", "asin({0})", "acos({0})", "sinh({0})", "cosh({0})", "log(1 + {0})", "({0} ^ 0)", "({0} * 0)"]
STEPS = ["sign({0})", "round({0})", "floor({0})", "ceil({0})", "({0} %% 3)", "({0} %/% 0.5)", "({0} %% 0.1)"]
STEPS += ["is.nan({0})", "is.infinite({0})", "(!is.na({0}))"]
BINARY = 3 * ["({0} + {1})", "({0} - {1})", "({0} * {1})"] + ["({0} / {1})", "({0} / (1 + abs({1})))"]
BINARY += ["min({0}, {1})", "max({0}, {1})", "(abs({0}) ^ tanh({1}))", "max({0}, 0.5, {1})"]
BOUNDED = ["tanh({0})", "sigmoid({0})", "atan({0})", "min(max({0}, -2), 2)", "(1 / (1 + {0} ^ 2))"]
ATTEMPTS = 4


class Expressions(ABC):
    """Each production takes the shape that is wanted and the depth that is left, and gives an expression's text."""

    def __init__(self, draft: Draft):
        self.draft, self.random, self.pick = draft, draft.random, draft.random.choice
        self.tables = self.random.sample([*books.MIXED, *books.MIXED, *books.FEATURES, "uneven"], self.pick([1, 1, 2]))
        self.cohorts = [draft.everyone]

    def of(self, shape: Shape, depth: int) -> str:
        if depth <= 0:
            return self.leaf(shape)
        productions = [self.cellwise] * 4 + [self.binary] * 3 + [self.rescaled] * 3 + [self.combination] * 2
        productions += [self.choice, self.contrast, self.control, *self.productions(shape)]
        expression = self.pick(productions)(shape, depth - 1)
        return self.draft.bind(expression, shape) if self.chance(0.3) or len(expression) > 150 else expression

    @abstractmethod
    def productions(self, shape: Shape) -> list:
        """Those that only a row value has, or only a central one."""

    @abstractmethod
    def aggregate(self, shape: Shape, depth: int) -> str:
        """A central value that the sites are asked for."""

    # Leaves

    def leaf(self, shape: Shape) -> str:
        known = [name for name, each in self.draft.scope.items() if each == shape]
        if known and self.chance(0.6):
            return self.pick(known[-3:])
        if shape.is_at_sites:
            return self.columns(shape)
        return self.aggregate(shape, 0) if self.chance(0.25) else self.constant(shape)

    def columns(self, shape: Shape) -> str:
        table = self.pick(self.tables)
        name, width = self.draft.table(table, shape.rows), self.draft.book.tables[table].shape[1]
        if shape.cols > width:
            return f"cbind({name}, {self.columns(Shape(shape.rows, shape.cols - width))})"
        return name if shape.cols == width else self.slice(name, width, shape.cols)

    def slice(self, name: str, width: int, count: int) -> str:
        first = self.random.randint(1, width - count + 1)
        return f"{name}[, {first}]" if count == 1 else f"{name}[, {first}:{first + count - 1}]"

    def constant(self, shape: Shape) -> str:
        draws = [lambda: self.random.gauss(0, 1)] * 3 + [
            lambda: self.random.randint(-2, 3),
            lambda: self.random.randint(1, 9) / 10,
        ]
        draw = self.pick(draws)
        if shape == SCALAR:
            return literal(draw() or 1)
        if self.chance(0.1):
            return f"matrix({literal(draw())}, rows={shape.rows}, cols={shape.cols})"
        return literal_matrix(np.array([[draw() for _ in range(shape.cols)] for _ in range(shape.rows)]))

    def code(self, cohort: Cohort) -> str:
        if self.chance(0.25):
            return f"(1 + {self.test(Shape(cohort, 1), 1)})"
        return f"{self.draft.table('codes', cohort)}[, {self.pick([books.SEGMENT] * 3 + [books.GRADE, books.REGION])}]"

    def test(self, shape: Shape, depth: int) -> str:
        """0 or 1 in each cell of a shape, or of one column of it."""
        for _ in range(ATTEMPTS):
            test = self.any_test(shape, depth)
            if not shape.is_at_sites or splits_lawfully(self.draft.value(test), shape.rows):
                return test
        return f"({self.draft.table('codes', shape.rows)}[, {books.COIN}] == 1)"

    def any_test(self, shape: Shape, depth: int) -> str:
        if shape.is_at_sites and self.chance(0.55):
            codes = self.draft.table("codes", shape.rows)
            flag = f"{codes}[, {self.pick([books.IN_SEGMENT] * 4 + [books.COIN] * 2 + [books.RARE])}]"
            return self.pick(
                [flag, f"({codes}[, {books.SEGMENT}] {self.pick(['==', '==', '!='])} {self.random.randint(1, 3)})"]
            )
        if depth > 0 and self.chance(0.15):
            joined = self.pick(["({0} & {1})", "({0} | {1})", "((!{0}) & {1})", "xor({0}, {1})"])
            return joined.format(self.any_test(shape, 0), self.any_test(shape, 0))
        operand = self.of(shape, depth)
        values = self.draft.value(operand)
        if not np.isfinite(values).all() and self.chance(0.6):
            return self.pick(["is.nan({0})", "(!is.na({0}))", "(abs({0}) < Inf)", "({0} == {0})"]).format(operand)
        limits = [literal(self.typical(values), self.pick([1, 2, 3, 12]))] * 4
        limits += [f"mean({operand})", self.leaf(shape)] if shape.cols else []
        return f"({operand} {self.pick(['<', '<=', '>', '>', '>=', '>=', '==', '!='])} {self.pick(limits)})"

    # Productions for any shape

    def cellwise(self, shape: Shape, depth: int) -> str:
        return self.pick(self.pick([SMOOTH] * 6 + [PARTIAL] * 2 + [STEPS])).format(self.of(shape, depth))

    def binary(self, shape: Shape, depth: int) -> str:
        others = [shape, shape, SCALAR] + ([Shape(1, shape.cols), Shape(shape.rows, 1)] if shape.cols else [])
        other = self.pick(others)
        operands = [self.of(shape, depth), self.of(other, self.random.randint(0, depth))]
        return self.pick(BINARY).format(*operands[:: self.pick([1, -1]) if other in (shape, SCALAR) else 1])

    def rescaled(self, shape: Shape, depth: int) -> str:
        """A change of origin or of units, towards the values' own or far away from them."""
        operand = self.of(shape, depth)
        values = np.atleast_2d(self.draft.value(operand))
        origins = np.array([[self.typical(column) for column in values.T]])
        units = np.array(
            [[self.typical(np.abs(column - self.pick([0, at]))) or 1 for column, at in zip(values.T, origins[0])]]
        )
        each = lambda row, digits: literal_matrix(row, digits) if row.size > 1 else literal(row[0, 0], digits)
        power = literal(
            10.0
            ** self.pick([self.random.randint(-12, 12), self.random.randint(-300, 300), self.pick([-170, -160, 160])])
        )
        ways = [f"({{0}} - {each(origins, self.pick([3, 10, 16]))})"] * 3 + [f"({{0}} / {each(units, 2)})"] * 2
        ways += [f"(({{0}} - {each(origins, 12)}) / {each(units, 2)})", f"({{0}} * {power})", f"({power} * {{0}})"]
        ways += [
            f"({{0}} / {self.pick([3, 10, 100, power])})",
            f"({{0}} + {literal(self.pick([-1, 1]) * 10 ** self.random.uniform(0, 13), 1)})",
        ]
        return self.pick(ways).format(operand)

    def combination(self, shape: Shape, depth: int) -> str:
        """Two terms with a factor in common, which invite an optimizer to take it out."""
        if shape.cols and self.chance(0.6):
            inner = self.width()
            common = self.draft.bind(self.of(Shape(shape.rows, inner), depth))
            terms = [f"({common} %*% {self.of(Shape(inner, shape.cols), 0)})" for _ in range(2)]
        else:
            common, operator = self.draft.bind(self.of(shape, depth)), self.pick("**/+")
            terms = [f"({common} {operator} {self.leaf(self.pick([SCALAR, shape]))})" for _ in range(2)]
        return f"({terms[0]} {self.pick('++--*/')} {terms[1]})"

    def contrast(self, shape: Shape, depth: int) -> str:
        """A function at two points that are near each other, as in a numerical derivative."""
        operand, function = self.draft.bind(self.of(shape, depth)), self.pick(SMOOTH + PARTIAL[:8])
        gap = literal(10.0 ** -self.random.randint(1, 12))
        near, far = self.pick(
            [(f"({operand} + {gap})", operand), (f"({operand} * (1 + {gap}))", operand), (f"({operand} * {gap})", "0")]
        )
        return f"(({function.format(near)} - {function.format(far)}) / {gap})"

    def choice(self, shape: Shape, depth: int) -> str:
        operand = self.of(shape, depth)
        if shape.cols and self.chance(0.25):
            pattern = self.pick(["NaN", "Inf", "0", literal(self.typical(self.draft.value(operand)), 17)])
            return f"replace(target={operand}, pattern={pattern}, replacement={self.pick(['0', '1', 'NaN', self.leaf(SCALAR)])})"
        if self.chance(0.25):
            low, high = sorted(self.typical(self.draft.value(operand)) for _ in range(2))
            return f"min(max({operand}, {literal(low, 12)}), {literal(high, 12)})"
        test = self.test(self.pick([shape, Shape(shape.rows, 1)]) if shape.cols else shape, depth)
        if self.chance(0.4) or np.shape(self.draft.value(test)) != np.shape(self.draft.value(operand)):
            return f"({operand} * {test})"
        return f"ifelse({test}, {operand}, {self.of(self.pick([shape, SCALAR]), depth - 1)})"

    def control(self, shape: Shape, depth: int) -> str:
        ways = [self.branch, self.loop, self.function] + [self.by_parts] * (bool(shape.cols) and not shape.is_at_sites)
        return self.pick(ways)(shape, depth)

    def by_parts(self, shape: Shape, depth: int) -> str:
        result, counter = self.draft.fresh("v"), self.draft.fresh("i")
        self.draft.emit(f"{result} = matrix(0, rows={shape.rows}, cols={shape.cols}); {counter} = 1")
        with self.draft.block() as body:
            self.draft.scope[counter] = SCALAR
            self.draft.emit(f"{result}[, {counter}] = {self.aggregate(Shape(shape.rows, 1), depth)}")
        self.draft.emit(f"{self.pick(['for', 'parfor'])} ({counter} in 1:{shape.cols}) {body[0]}")
        return result

    def branch(self, shape: Shape, depth: int) -> str:
        result, bodies = self.draft.fresh("v"), []
        test = f"({self.aggregate(SCALAR, depth)} > {self.leaf(SCALAR)})"
        for _ in range(2):
            with self.draft.block() as body:
                self.draft.emit(f"{result} = {self.of(shape, depth)}")
            bodies += body
        self.draft.emit(f"if {test} {bodies[0]} else {bodies[1]}")
        return result

    def loop(self, shape: Shape, depth: int) -> str:
        carried, counter, count = self.draft.fresh("v"), self.draft.fresh("i"), self.random.randint(2, 6)
        self.draft.emit(f"{carried} = {self.of(shape, depth)}; {counter} = 1")
        is_while = self.chance(0.4)
        with self.draft.block() as body:
            self.draft.scope |= {counter: SCALAR, carried: shape}
            update = self.pick(["{0} + {1}", "0.5 * {0} + {1}", "{0} - 0.1 * {1}", "tanh({0}) * {1}"])
            self.draft.emit(f"{carried} = {update.format(carried, self.of(shape, max(depth, 1)))}")
            if is_while:
                self.draft.emit(f"{counter} += 1")
        self.draft.emit(
            f"while ({counter} <= {count}) {body[0]}" if is_while else f"for ({counter} in 1:{count}) {body[0]}"
        )
        return carried

    def function(self, shape: Shape, depth: int) -> str:
        expression, name = self.of(shape, depth + 1), self.draft.fresh("f")
        arguments = self.draft.variables_in(expression)

        def typed(text: str) -> str:
            value = self.draft.value(text)
            return "list[unknown]" if isinstance(value, list) else "Matrix[Double]" if np.ndim(value) else "Double"

        parameters = ", ".join(f"{typed(each)} {each}" for each in arguments)
        self.draft.declare(f"{name} = function({parameters}) return ({typed(expression)} r) {{ r = {expression} }}")
        by_name = [f"{each}={each}" for each in reversed(arguments)]
        return self.draft.bind(f"{name}({', '.join(self.pick([arguments, by_name]))})")

    def product(self, shape: Shape, depth: int) -> str:
        inner = self.width()
        weights = self.of(Shape(inner, shape.cols), self.pick([0, 0, 0, depth]))
        operand = self.pick([self.of, self.of, self.rescaled])(Shape(shape.rows, inner), depth)
        return f"({operand} %*% {weights})"

    def rearranged(self, shape: Shape, depth: int) -> str:
        part = lambda cols: self.of(Shape(shape.rows, cols), depth)
        if shape.cols == 1 or self.chance(0.3):
            return self.slice(self.draft.bind(part(shape.cols + 2)), shape.cols + 2, shape.cols)
        if self.chance(0.3):
            name = self.draft.fresh("v")
            self.draft.emit(f"{name} = {part(shape.cols)}")
            self.draft.emit(f"{self.slice(name, shape.cols, 1)} = {part(1)}")
            return name
        if self.chance(0.4):
            rest = self.draft.bind(part(shape.cols - 1))
            return f"cbind({rest}, matrix(1, rows=nrow({rest}), cols=1))"
        left = self.random.randint(1, shape.cols - 1)
        return f"cbind({part(left)}, {part(shape.cols - left)})"

    # Draws

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def width(self) -> int:
        """Often that of a whole table or of a variable, which the planner treats differently."""
        whole = self.draft.book.tables[self.pick(self.tables)].shape[1]
        known = [shape.cols for shape in self.draft.scope.values() if shape.is_at_sites]
        return self.pick([1, 2, 3, min(whole, 20), min(whole, 20), *known[-2:]])

    def central_shape(self) -> Shape:
        width = self.width()
        return self.pick(
            [Shape(1, width), Shape(width, 1), Shape(width, width), Shape(self.pick([3, 5]), 1), Shape(3, 2)]
        )

    def typical(self, values) -> float:
        """One of the finite values, from the middle half."""
        finite = np.sort(np.ravel(values)[np.isfinite(np.ravel(values))])
        return float(finite[int(len(finite) * self.random.uniform(0.25, 0.75))]) if len(finite) else 1.0
