"""Random scripts with cohorts, loops, branches and functions, over tables that are split at random."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from random import Random

import numpy as np

from .case import Case, Table
from .expressions import SCALAR, WIDTH, Expr, Expressions, Rows, Shape, apply, variable

SITES = [f"lender-{number:02d}" for number in range(1, 6)]
FEWEST_ROWS = 700
SCRIPTS_PER_SPLIT = 40


def generated(size: int, seed: int) -> list[Case]:
    return [generated_case(seed, number) for number in range(size)]


def generated_case(seed: int, number: int) -> Case:
    """Even numbers also run in SystemDS, which rejects these calls when they leave an argument to its default."""
    program = _Program(Random(f"{seed}/{number}"), uses_defaults=number % 2 == 1)
    statements = program.statements(program.random.randint(2, 6), nesting=2)
    outputs = program.outputs()
    lines = [*program.functions, "A = read($A)", "K = read($K)", *_lines(statements)]
    lines += [f'{name} = {value.text}\nwrite({name}, "{name}")' for name, value in outputs.items()]

    def compute(dense, coded):
        variables = {"A": dense, "K": coded}
        _run(statements, variables)
        return {name: value.value(variables) for name, value in outputs.items()}

    tables = _tables(seed, number // SCRIPTS_PER_SPLIT)
    return Case("generated", f"seed {seed} number {number}", "\n".join(lines) + "\n", tables, compute)


@cache
def _tables(seed: int, number: int) -> dict[str, Table]:
    """Any of the sites, in any order of keys, with any number of rows."""
    random = np.random.default_rng([seed, number])
    sites = random.permutation(SITES)[: random.integers(2, len(SITES) + 1)]
    split = {str(site): FEWEST_ROWS + int(random.exponential(600)) for site in sites}
    rows = sum(split.values())
    dense = random.normal(0.2, 0.8, size=(rows, WIDTH)) + 0.5 * random.normal(size=(rows, 1))
    coded = np.column_stack([random.integers(1, 4, rows), random.integers(0, 2, rows), random.uniform(0.5, 2, rows)])
    return {"A": Table(f"dense_{seed}_{number}", dense, split), "K": Table(f"coded_{seed}_{number}", coded, split)}


@dataclass(frozen=True)
class _Statement:
    lines: list[str]
    run: Callable[[dict], None]


def _assign(name: str, value: Expr) -> _Statement:
    return _Statement([f"{name} = {value.text}"], lambda variables: variables.update({name: value.value(variables)}))


def _lines(statements: list[_Statement], indent="") -> list[str]:
    return [indent + line for statement in statements for line in statement.lines]


def _run(statements: list[_Statement], variables: dict) -> None:
    for statement in statements:
        statement.run(variables)


class _Program(Expressions):
    def __init__(self, random: Random, uses_defaults: bool):
        super().__init__(random, {}, [Rows("A", "K")])
        self.functions, self._names, self._uses_defaults = [], 0, uses_defaults

    def statements(self, count: int, nesting: int) -> list[_Statement]:
        made = []
        for _ in range(count):
            makers = [self._definition] * 2
            if self.scope:
                makers += [self._update] * (2 if nesting == 2 else 6) + [self._cell_update, self._call]
                makers += [self._for, self._while, self._if] * nesting
            if nesting == 2 and len(self.row_sets) == 1:
                makers.append(self._cohort)
            made.append(self.random.choice(makers)(nesting))
        return made

    def outputs(self) -> dict[str, Expr]:
        """One for each variable, so that no statement is dead, and one more that is sure to touch the data."""
        outputs = {"out": self._cross(Shape(self.size(), self.size()), 2)}
        for name, shape in self.scope.items():
            value = variable(name)
            if isinstance(shape.rows, Rows):
                value = apply("t({0}) %*% {1}", lambda x, y: x.T @ y, variable(shape.rows.dense), value)
            outputs[f"out_{name}"] = value
        return outputs

    def _name(self, prefix: str) -> str:
        self._names += 1
        return f"{prefix}{self._names}"

    def _block(self, nesting: int) -> list[_Statement]:
        """What it defines is not used after it."""
        outer = dict(self.scope)
        body = self.statements(self.random.randint(0, 2), nesting - 1) + [self._update(nesting, among=outer)]
        self.scope = outer
        return body

    def _definition(self, _) -> _Statement:
        tall, central = Shape(self.random.choice(self.row_sets), self.size()), Shape(self.size(), self.size())
        shape, name = self.random.choice([tall, tall, central, central, SCALAR]), self._name("v")
        statement = _assign(name, self.of(shape, self.random.randint(1, 3)))
        self.scope[name] = shape
        return statement

    def _update(self, _, among=None) -> _Statement:
        name, shape = self.random.choice(list((among or self.scope).items()))
        template, function = self.random.choice(
            [
                ("{0} - 0.1 * {1}", lambda x, y: x - 0.1 * y),
                ("0.6 * {0} + tanh({1})", lambda x, y: 0.6 * x + np.tanh(y)),
            ]
        )
        return _assign(name, apply(template, function, variable(name), self.of(shape, self.random.randint(1, 3))))

    def _cell_update(self, nesting) -> _Statement:
        name, shape = self.random.choice(list(self.scope.items()))
        if shape == SCALAR:
            return self._update(nesting)
        column, tall = self.random.randrange(shape.cols), isinstance(shape.rows, Rows)
        row = slice(None) if tall else self.random.randrange(shape.rows)
        value = self.of(Shape(shape.rows, 1) if tall else SCALAR, 2)

        def run(variables):
            changed = variables[name].copy()
            changed[row, column : column + 1] = value.value(variables)
            variables[name] = changed

        return _Statement([f"{name}[{'' if tall else row + 1}, {column + 1}] = {value.text}"], run)

    def _cohort(self, _) -> _Statement:
        keep = _assign("keep", self.filter(self.row_sets[0]))
        template = 'removeEmpty(target = {0}, margin = "rows", select = {1})'
        parts = [
            _assign(f"{name}c", apply(template, lambda x, k: x[k[:, 0] != 0], variable(name), variable("keep")))
            for name in "AK"
        ]
        self.row_sets.append(Rows("Ac", "Kc"))
        return _Statement(_lines([keep, *parts]), lambda variables: _run([keep, *parts], variables))

    def _call(self, _) -> _Statement:
        """A function of the tables and of one variable, whose result replaces that variable."""
        name, shape = self.random.choice(list(self.scope.items()))
        body = Expressions(self.random, {"x": shape}, self.row_sets).of(shape, 2)
        tables = [table for rows in self.row_sets for table in (rows.dense, rows.coded)]
        function, kind = self._name("f"), "Double" if shape == SCALAR else "Matrix[Double]"
        inputs = ", ".join([f"{kind} x", *(f"Matrix[Double] {table}" for table in tables), "Double rate = 0.5"])
        self.functions += [
            f"{function} = function({inputs}) return ({kind} y) {{",
            f"  y = x + rate * {body.text}",
            "}",
        ]
        rate = self.random.choice([0.5, 0.25])
        passed = [f"x = {name}", *(f"{table} = {table}" for table in tables)]
        if rate != 0.5 or not self._uses_defaults:
            passed.append(f"rate = {rate}")

        def call(variables):
            return variables[name] + rate * body.value(variables | {"x": variables[name]})

        return _assign(name, Expr(f"{function}({', '.join(passed)})", call))

    def _for(self, nesting) -> _Statement:
        times, body = self.random.randint(2, 4 * nesting), self._block(nesting)
        lines = [f"for ({self._name('i')} in 1:{times}) {{", *_lines(body, "  "), "}"]
        return _Statement(lines, lambda variables: _run(body * times, variables))

    def _while(self, nesting) -> _Statement:
        """It ends once a progress measure that depends on the data reaches 1."""
        progress, body, gain = self._name("p"), self._block(nesting), self.of(SCALAR, 2)
        advance = apply(
            "{0} + 0.13 + abs(sin({1})) / 3", lambda p, g: p + 0.13 + abs(np.sin(g)) / 3, variable(progress), gain
        )
        body.append(_assign(progress, advance))

        def run(variables):
            variables[progress] = 0.0
            while variables[progress] < 1:
                _run(body, variables)

        return _Statement([f"{progress} = 0.0", f"while ({progress} < 1) {{", *_lines(body, "  "), "}"], run)

    def _if(self, nesting) -> _Statement:
        test, yes, no = self.of(SCALAR, 2), self._block(nesting), self._block(nesting)
        lines = [f"if ({test.text} > 0.31234) {{", *_lines(yes, "  "), "} else {", *_lines(no, "  "), "}"]
        return _Statement(lines, lambda variables: _run(yes if test.value(variables) > 0.31234 else no, variables))
