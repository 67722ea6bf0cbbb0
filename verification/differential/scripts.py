"""Random scripts: the grammar's productions for row values, for aggregates and for central algebra."""

from random import Random

import numpy as np

from . import books
from .draft import SCALAR, Cohort, Draft, Shape, crosses_lawfully, literal_matrix, sums_lawfully
from .expressions import ATTEMPTS, BINARY, BOUNDED, Expressions
from .functions import Undefined
from .syntax import parse, show, without_dead_code

ROW_FOLDS = "Sums Sums Means Vars Sds Prods Mins Maxs IndexMin IndexMax".split()
TOTALS = "sum sum sum mean mean mean var sd".split()
COLUMN_FOLDS = "Sums Sums Means Means Vars Sds".split()


def random_script(seed: int, book: books.Book) -> str:
    random = Random(f"script {seed}")
    while True:
        try:
            with np.errstate(all="ignore"):
                return Grammar(Draft(random, book)).script()
        except Undefined:
            continue


def indicators(codes: np.ndarray) -> np.ndarray:
    return codes == np.unique(codes)


class Grammar(Expressions):
    def script(self) -> str:
        for _ in range(self.pick([0, 0, 0, 1, 1, 2])):
            parent = self.pick(self.cohorts)
            cohort = self.draft.cohort(parent, self.test(Shape(parent, 1), 1))
            # Little can be asked of a small or empty cohort.
            self.cohorts += [cohort] * 3 * (len(cohort.lender) > 500 or self.chance(0.2))
        for _ in range(self.pick([0, 1, 1, 2])):
            shape = Shape(self.pick(self.cohorts), self.width())
            self.draft.bind(self.of(shape, self.pick([0, 1, 2])), shape)
        for number in range(self.pick([1, 1, 1, 2])):
            shape = self.pick([SCALAR, SCALAR, self.central_shape(), self.central_shape()])
            production = self.pick([self.aggregate] * 6 + [self.central] * 3 + [self.iterated])
            result = self.draft.bind(self.finite(production(shape, self.pick([1, 2, 2, 3, 3, 4])), shape), shape)
            matrix = result if shape.cols else self.draft.bind(f"as.matrix({result})")
            self.draft.emit(f'write({matrix}, "out{number + 1}")')
        return show(without_dead_code(parse(self.draft.text()))) + "\n"

    def productions(self, shape: Shape) -> list:
        if shape.is_at_sites:
            return [self.product] * 4 + [self.normalized] * 2 + [self.rearranged, self.by_row, self.filtered]
        return [self.aggregate] * 10 + [self.algebra] * 4

    # Productions for row values

    def normalized(self, shape: Shape, depth: int) -> str:
        operand = self.draft.bind(self.summand(shape, depth))
        if self.chance(0.15):
            names = [self.draft.fresh("v") for _ in range(3)]
            self.draft.emit(
                f"[{', '.join(names)}] = scale({operand}, {self.pick(['TRUE, TRUE', 'TRUE, FALSE', 'FALSE, TRUE'])})"
            )
            return names[0]
        ways = [
            "({0} - colMeans({0}))",
            "({0} - mean({0}))",
            "({0} / sum({0}))",
            "({0} / colSums(abs({0})))",
            "({0} / mean(abs({0})))",
        ]
        ways += ["(({0} - colMeans({0})) / colSds({0}))", "({0} / sqrt(colSums({0} ^ 2)))"]
        ways += ["ifelse(is.nan({0}), mean(replace(target={0}, pattern=NaN, replacement=0)), {0})"]
        return self.pick(ways).format(operand)

    def by_row(self, shape: Shape, depth: int) -> str:
        if shape.cols == 1:
            return f"row{self.pick(ROW_FOLDS)}({self.of(Shape(shape.rows, self.width() + 1), depth)})"
        if self.chance(0.4):
            code = self.draft.bind(f"min({self.code(shape.rows)}, {shape.cols})")
            return self.pick(["toOneHot({0}, {1})", "table(seq(1, nrow({0})), {0}, nrow({0}), {1})"]).format(
                code, shape.cols
            )
        if self.chance(0.2):
            column, row = self.of(Shape(shape.rows, 1), depth), self.constant(Shape(1, shape.cols))
            return f'outer({column}, {row}, "{self.pick("+-*")}")'
        ways = ["softmax({0})", "({0} - rowMeans({0}))", "({0} / rowSums(abs({0})))", "({0} - rowMaxs({0}))"]
        return self.pick(ways).format(self.draft.bind(self.of(shape, depth)))

    def filtered(self, shape: Shape, depth: int) -> str:
        if shape.rows.parent is None:
            return f"(diag({self.draft.bind(self.weights(shape.rows, 0))}) %*% {self.of(shape, depth)})"
        return self.draft.filtered(self.of(Shape(shape.rows.parent, shape.cols), depth + 1), shape.rows)

    def weights(self, cohort: Cohort, depth: int) -> str:
        column = Shape(cohort, 1)
        plain = lambda: f"{self.draft.table('labels', cohort)}[, {self.pick([books.WEIGHT, books.COUNT])}]"
        return self.pick([plain, lambda: self.test(column, depth), lambda: self.summand(column, depth)])()

    def summand(self, shape: Shape, depth: int) -> str:
        """A row value that the gate is likely to let the sites add up."""
        for _ in range(ATTEMPTS):
            operand = self.of(shape, depth)
            if self.chance(0.85):
                operand = self.finite(operand, shape)
            if sums_lawfully(self.draft.value(operand), shape.rows):
                return operand
        return self.columns(shape)

    def finite(self, expression: str, shape: Shape) -> str:
        """What an analyst would do about values that are missing or infinite, since such a result is refused."""
        if np.isinf(self.draft.value(expression)).any():
            ways = BOUNDED + ["ifelse(abs({0}) < Inf, {0}, 1)"]
            expression = self.pick(ways).format(self.draft.bind(expression))
        if np.isnan(self.draft.value(expression)).any():
            ways = ["ifelse(is.nan({0}), 1, {0})"] + ["replace(target={0}, pattern=NaN, replacement=0)"] * 2 * bool(
                shape.cols
            )
            expression = self.pick(ways).format(self.draft.bind(expression))
        return expression

    # Productions for central values

    def central(self, shape: Shape, depth: int) -> str:
        """A function of at least one aggregate."""
        aggregate = self.draft.bind(self.aggregate(shape, depth - 1), shape)
        return self.pick(BINARY).format(aggregate, self.of(shape, depth - 1))

    def aggregate(self, shape: Shape, depth: int) -> str:
        cohort = self.pick(self.cohorts)
        if shape == SCALAR:
            return self.total(cohort, depth)
        ways = [self.cross] * 3 + [self.tabulated]
        ways += [self.by_column] * 6 * (1 in (shape.rows, shape.cols)) + [self.by_group] * 4 * (shape.cols == 1)
        return self.pick(ways + [self.gram] * 5 * (shape.rows == shape.cols))(shape, cohort, depth)

    def total(self, cohort: Cohort, depth: int) -> str:
        column = lambda: self.summand(Shape(cohort, 1), depth)
        matrix = lambda: self.summand(Shape(cohort, self.pick([1, 1, self.width()])), depth)
        ways = [lambda: f"{self.pick(TOTALS)}({matrix()})"] * 10 + [lambda: f"sum({matrix()} ^ 2)"] * 2
        ways += [
            lambda: f"sum({column()} * {column()})",
            lambda: f"sum({self.test(Shape(cohort, 1), depth)})",
            lambda: f"as.scalar(t({column()}) %*% {column()})",
            lambda: f"cov({column()}, {column()}{self.pick(['', f', {self.weights(cohort, 0)}'])})",
            lambda: f"(1 + contains(target={self.of(Shape(cohort, 1), depth)}, pattern={self.pick(['NaN', 'Inf', '0'])}))",
            lambda: f"moment({column()}, {self.random.randint(2, 4)})",
            lambda: f"as.scalar({self.pick(['mse', 'rmse', 'mae'])}({column()}, {column()}))",
            lambda: f"nrow({self.columns(Shape(cohort, 1))})",
            lambda: self.pick(
                [
                    f"prod(1 + tanh({column()}) / 100)",
                    f"{self.pick(['min', 'max'])}({self.tied(Shape(cohort, 1), depth)})",
                ]
            ),
        ]
        return self.pick(ways)()

    def tied(self, shape: Shape, depth: int) -> str:
        """A row value whose extremes many rows share."""
        operand = self.summand(shape, depth)
        low, high = np.sort(
            [[self.typical(column) for column in self.draft.value(operand).T] for _ in range(2)], axis=0
        )
        return f"min(max({operand}, {literal_matrix(low[None], 12)}), {literal_matrix(high[None], 12)})"

    def by_column(self, shape: Shape, cohort: Cohort, depth: int) -> str:
        operand = Shape(cohort, shape.rows * shape.cols)
        if self.chance(0.07):
            row = f"col{self.pick(['Mins', 'Maxs'])}({self.tied(operand, depth)})"
        else:
            row = f"col{self.pick(COLUMN_FOLDS)}({self.summand(operand, depth)})"
        return row if shape.rows == 1 else f"t({row})"

    def cross(self, shape: Shape, cohort: Cohort, depth: int) -> str:
        factor = lambda cols: self.summand(Shape(cohort, cols), self.random.randint(0, depth))
        return self.weighted_product(
            *self.lawful_pair(lambda: (factor(shape.rows), factor(shape.cols)), cohort), cohort
        )

    def lawful_pair(self, draw, cohort: Cohort, spread=lambda values: values) -> tuple[str, str]:
        """Two row values that the gate is likely to let the sites multiply, once `spread` has made columns of them."""
        for _ in range(ATTEMPTS):
            pair = draw()
            if crosses_lawfully(*(spread(self.draft.value(each)) for each in pair), cohort):
                break
        return pair

    def gram(self, shape: Shape, cohort: Cohort, depth: int) -> str:
        draw = lambda: 2 * [self.draft.bind(self.summand(Shape(cohort, shape.cols), depth))]
        operand, _ = self.lawful_pair(draw, cohort)
        return f"cor({operand})" if self.chance(0.1) else self.weighted_product(operand, operand, cohort)

    def weighted_product(self, left: str, right: str, cohort: Cohort) -> str:
        if self.chance(0.7):
            return f"(t({left}) %*% {right})"
        ways = ["(t({0} * {2}) %*% {1})", "(t({0}) %*% ({1} * {2}))", "((t({0}) %*% diag({2})) %*% {1})"]
        return self.pick(ways).format(left, right, self.draft.bind(self.weights(cohort, 1)))

    def by_group(self, shape: Shape, cohort: Cohort, depth: int) -> str:
        function = self.pick(["sum", "sum", "mean", "mean", "variance", "count", "min", "max"])
        column = Shape(cohort, 1)
        # Left as it is half of the time: a value that is missing in one group must stay in that group.
        target = (self.tied if function in ("min", "max") else self.pick([self.summand, self.of]))(column, depth)
        code, _ = self.lawful_pair(lambda: 2 * [self.code(cohort)], cohort, indicators)
        options = f", ngroups={shape.rows}"
        if function in ("sum", "mean") and self.chance(0.2):
            options += f", weights={self.draft.table('labels', cohort)}[, {books.WEIGHT}]"
        groups = self.pick([code, f"min({code}, {shape.rows})"])
        return f'aggregate(target={target}, groups={groups}, fn="{function}"{options})'

    def tabulated(self, shape: Shape, cohort: Cohort, depth: int) -> str:
        weights = self.pick(["", f"{self.weights(cohort, depth)}, ", f"{self.of(Shape(cohort, 1), depth)}, "])
        down, across = self.lawful_pair(lambda: (self.code(cohort), self.code(cohort)), cohort, indicators)
        return f"{self.pick(['table', 'ctable'])}({down}, {across}, {weights}{shape.rows}, {shape.cols})"

    def iterated(self, shape: Shape, depth: int) -> str:
        """A product with one matrix and its transpose, again and again, which the planner may take from X'X."""
        cohort, rows, cols = self.pick(self.cohorts), shape.rows or self.width(), shape.cols or 1
        matrix = self.draft.bind(self.summand(Shape(cohort, rows), depth - 1))
        carried, scores = self.draft.fresh("v"), self.draft.fresh("v")
        self.draft.emit(f"{carried} = {self.constant(Shape(rows, cols))}; {scores} = {matrix} %*% {carried}")
        target = self.pick(["", f" - {self.draft.bind(self.summand(Shape(cohort, 1), 1))}"])
        image = f"image = t({matrix}) %*% ({scores}{target}) / nrow({matrix})"
        move = self.pick(["image / sum(abs(image))", f"image / sqrt(sum({scores} ^ 2))", "tanh(image)"])
        rescore = self.pick([f"{matrix} %*% {carried}", f"{scores} - {matrix} %*% move"])
        body = f"{image}; move = {move}; {carried} = {carried} - move; {scores} = {rescore}"
        self.draft.emit(f"for ({self.draft.fresh('i')} in 1:{self.random.randint(2, 12)}) {{ {body} }}")
        return carried if shape.cols else f"sum({carried} ^ 2)"

    def algebra(self, shape: Shape, depth: int) -> str:
        if shape == SCALAR:
            size = self.random.randint(1, 3)
            operand = self.draft.bind(self.of(Shape(size, size), depth))
            ways = [
                "sum({0})",
                "max({0})",
                "mean({0})",
                "trace({0})",
                "det({0})",
                "as.scalar({0}[1, 1])",
                "sqrt(sum({0} ^ 2))",
                "pnorm(target=mean({0}))",
            ]
            return self.pick(ways).format(operand)
        ways = [
            self.product,
            self.rearranged,
            self.solved,
            self.solved,
            self.decomposed,
            self.reordered,
            self.reordered,
        ]
        return self.pick(ways)(shape, depth)

    def reordered(self, shape: Shape, depth: int) -> str:
        if self.chance(0.4):
            return f"t({self.of(Shape(shape.cols, shape.rows), depth)})"
        if shape.rows > 1 and self.chance(0.3):
            return f"rbind({self.of(Shape(1, shape.cols), depth)}, {self.of(Shape(shape.rows - 1, shape.cols), depth)})"
        return self.pick(["rev({0})", "cumsum({0})", "cummax({0})", "order(target={0}, by=1)"]).format(
            self.of(shape, depth)
        )

    def solved(self, shape: Shape, depth: int) -> str:
        cohort = self.pick(self.cohorts)
        design, targets = (
            self.draft.bind(self.summand(Shape(cohort, cols), depth)) for cols in (shape.rows, shape.cols)
        )
        ridge = self.pick(["0", "1e-07", "0.1", "10"])
        normal = f"(t({design}) %*% {design} + diag(matrix({ridge}, rows={shape.rows}, cols=1)))"
        ways = [f"solve({normal}, t({design}) %*% {targets})", f"(inv({normal}) %*% (t({design}) %*% {targets}))"]
        if shape.cols == 1 and self.chance(0.5):
            fit = self.draft.bind(
                f"lmDS(X={design}, y={targets}, icpt={self.random.randint(0, 2)}, reg={ridge}, verbose=FALSE)"
            )
            return f"{fit}[1:{shape.rows}, ]"
        return self.pick(ways)

    def decomposed(self, shape: Shape, depth: int) -> str:
        size = max(shape.rows, shape.cols)
        operand = self.draft.bind(self.summand(Shape(self.pick(self.cohorts), size), depth))
        first, second, third = (self.draft.fresh("v") for _ in range(3))
        ways = [
            f"[{first}, {second}] = eigen(t({operand}) %*% {operand})\n{third} = {self.pick([second, f'diag({first})'])}",
            f"[{first}, {second}, {third}] = svd({operand})" + self.pick(["", f"\n{third} = {second}"]),
            f"{third} = cholesky(t({operand}) %*% {operand})",
        ]
        self.draft.emit(self.pick(ways))
        return f"{third}[1:{shape.rows}, 1:{shape.cols}]"
