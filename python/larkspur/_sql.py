"""A fitted model as one SQL query, for DuckDB or SQLite.

The query reads each raw column as a number or as a level's name, works out the derived columns, and scores. NULL stands
for a missing cell throughout, and no step may leave a NaN: SQLite has none, and DuckDB sorts it above every number.
"""

import math
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING

from . import _arguments
from ._encoders import Binned, Encoder, Numeric, contribution
from ._expressions import Term
from ._labels import Matrix
from ._links import NORMAL_NODES
from ._spelling import stripped
from ._sql_cells import DIALECTS, INF, CellReader, Reading, case, string
from .catalog import Column

if TYPE_CHECKING:
    from ._linear_model import LinearModel

SQLITE_COLUMNS = 2000

# DuckDB raises an error outside a function's domain, and SQLite gives NULL for a division by zero.
QUOTIENT = f"CASE WHEN {{1}} = 0 THEN nullif({{0}}, 0) * {INF} ELSE {{0}} / {{1}} END"
# In both, `mod` is exact, and has the sign of its first operand.
REST = "mod({0}, nullif({1}, 0))"
TIMES = "floor({0} / nullif({1}, 0))"
REMAINDER = (
    f"CASE WHEN abs({{0}}) < {2**52} AND abs({TIMES}) < {2**52}"
    f" THEN CASE WHEN ({{0}} - {TIMES} * {{1}}) / {{1}} < 0 THEN 0e0 ELSE {{0}} - {TIMES} * {{1}} END"
    f" WHEN {REST} <> 0 AND ({{0}} < 0) <> ({{1}} < 0) THEN {REST} + {{1}} ELSE {REST} END"
)
ARITHMETIC = {
    "Add": "{0} + {1}",
    "Sub": "{0} - {1}",
    "Mult": "{0} * {1}",
    "Div": QUOTIENT,
    "FloorDiv": f"floor({QUOTIENT})",
    "Mod": REMAINDER,
    "Pow": f"CASE WHEN {{1}} = 0 THEN 1e0 WHEN abs({{0}}) <> 1 OR abs({{1}}) < {INF} THEN pow({{0}}, {{1}}) END",
    "USub": "-{0}",
    "abs": "abs({0})",
    "exp": "exp({0})",
    "log": f"CASE WHEN {{0}} > 0 THEN ln({{0}}) WHEN {{0}} = 0 THEN -{INF} END",
    "sqrt": "CASE WHEN {0} >= 0 THEN sqrt({0}) END",
    "floor": "floor({0})",
    "min": "CASE WHEN {0} <= {1} THEN {0} WHEN {0} > {1} THEN {1} END",
    "max": "CASE WHEN {0} >= {1} THEN {0} WHEN {0} < {1} THEN {1} END",
    "fillna": "coalesce({0}, {1})",
    "Finite": f"CASE WHEN abs({{0}}) < {INF} THEN {{0}} END",
}
TESTS = {
    "Lt": "{0} < {1}",
    "LtE": "{0} <= {1}",
    "Gt": "{0} > {1}",
    "GtE": "{0} >= {1}",
    "Eq": "{0} = {1}",
    "NotEq": "coalesce({0} <> {1}, TRUE)",
    "And": "{0} <> 0 AND {1} <> 0",
    "Or": "{0} <> 0 OR {1} <> 0",
    "Not": "{0} = 0",
    "IsTrue": "{0} <> 0",
    "IsFalse": "{0} = 0",
    "isna": "{0} IS NULL",
    "notna": "{0} IS NOT NULL",
}

# Each link's mean. `_normal_dml` has the probit's series.
SERIES = " + ".join(f"exp(-{node}e0) / ({{0}} * {{0}} / 2 + {node}e0)" for node in NORMAL_NODES)
MEANS = {
    "identity": "{0}",
    "log": "exp({0})",
    "inverse": QUOTIENT.format("1e0", "{0}"),
    "sqrt": "{0} * {0}",
    "logit": "1 / (1 + exp(-{0}))",
    "probit": "CASE WHEN {0} < -38 THEN 0e0 WHEN {0} > 8.5 THEN 1e0 ELSE"
    " CASE WHEN {0} > -sqrt(8) * pi() THEN 1 / (1 + exp(-sqrt(8) * pi() * {0})) ELSE 0e0 END"
    f" - {{0}} * exp(-{{0}} * {{0}} / 2) * ({SERIES}) / (sqrt(8) * pi()) END",
    "cloglog": "tanh(exp({0}) / 2) * (1 + exp(-exp({0})))",
}


class Query:
    """Collects named values. Each is computed once, in the first stage after those that it uses."""

    def __init__(self, model: "LinearModel", table: str | Sequence[str], dialect: str, names: Mapping[str, str]) -> None:
        _arguments.one_of("dialect", dialect, DIALECTS)
        inputs = [column.name for column in model._inputs()]
        for name in names:
            _arguments.one_of("a column in names", name, inputs)
        self._names = {name: names.get(name, name) for name in inputs}
        folded = [name.lower() for name in self._names.values()]
        if alike := [name for name in self._names.values() if folded.count(name.lower()) > 1]:
            raise ValueError(f"SQL cannot tell the columns {alike} apart: give their names in the table as `names`")
        self._model = model
        self._table = ".".join(map(_quoted, [table] if isinstance(table, str) else table))
        self._dialect = dialect
        self._defined: dict[str, str] = {}
        self._stages: dict[str, int] = {}

    def define(self, sql: str, uses: Iterable[str] = ()) -> str:
        name = self._defined.setdefault(sql, f"larkspur_{len(self._defined) + 1}")
        self._stages[name] = 1 + max((self._stages.get(used, 0) for used in uses), default=0)
        return name

    def part(self, encoder: Encoder, slopes: Matrix) -> str:
        """What one column adds to the score. It is NULL where the model would refuse the row."""
        x = self._value(encoder.variable.term)
        missing = math.nan if self._model._needs_every_cell(encoder) else contribution(encoder, slopes, math.nan)
        cases, otherwise = _of_bins(encoder, slopes, x) if isinstance(encoder, Binned) else _of_number(encoder, slopes, x)
        checks = [check for column in encoder.variable.term.columns() for check in self._column(column).checks]
        cases = [*((f"NOT {check}", math.nan) for check in dict.fromkeys(checks)), (f"{x} IS NULL", missing), *cases]
        lines = [f"WHEN {test} THEN {number(value)}" for test, value in cases]
        return self.arithmetic(case([*lines, f"ELSE {otherwise}"]), [x, *checks])

    def total(self, base: float, parts: Sequence[str]) -> str:
        return self.arithmetic(_sum([number(base), *parts]), parts)

    def rounded(self, x: str) -> str:
        """A half goes to the even number, as in NumPy."""
        return self.define(f"CASE WHEN {x} - floor({x}) = 0.5 THEN 2 * round({x} / 2) ELSE round({x}) END", [x])

    def arithmetic(self, sql: str, uses: Iterable[str]) -> str:
        return self.define(f"nullif({sql}, 'NaN'::DOUBLE)" if self._dialect == "duckdb" else sql, uses)

    def text(self, results: Mapping[str, str], keep: str | Sequence[str]) -> str:
        kept = [keep] if isinstance(keep, str) else list(keep)
        if taken := [name for name in kept if name.lower() in map(str.lower, results)]:
            raise ValueError(f"'{taken[0]}' cannot be kept, since a result has that name")
        stages, source = [], f"{self._table} AS raw"
        carried = [f"raw.{_quoted(name)} AS {_quoted(name)}" for name in kept]
        # Without an OFFSET, SQLite would copy each value's formula to every place that uses it.
        fence = " LIMIT -1 OFFSET 0" * (self._dialect == "sqlite")
        last_uses = self._last_uses(results.values())
        for stage in range(1, max(self._stages.values()) + 1):
            carried += [name for name, own in self._stages.items() if own < stage < last_uses.get(name, 0)]
            own = [f"{sql} AS {name}" for sql, name in self._defined.items() if self._stages[name] == stage]
            if self._dialect == "sqlite" and len(carried + own) > SQLITE_COLUMNS:
                raise ValueError(f"this model's query needs more than SQLite's {SQLITE_COLUMNS} columns: use DuckDB")
            listed = ",\n    ".join(carried + own)
            stages.append(f"larkspur_stage_{stage} AS (\n  SELECT\n    {listed}\n  FROM {source}{fence})")
            carried, source = list(map(_quoted, kept)), f"larkspur_stage_{stage}"
        chosen = [*map(_quoted, kept), *(f"{value} AS {_quoted(name)}" for name, value in results.items())]
        return "WITH " + ",\n".join(stages) + f"\nSELECT {', '.join(chosen)}\nFROM {source}"

    def _last_uses(self, results: Iterable[str]) -> dict[str, float]:
        """The last stage that reads each value. No stage carries it further, since SQLite limits a query's columns."""
        readers = [*sorted((self._stages[name], sql) for sql, name in self._defined.items()), (math.inf, " ".join(results))]
        return {used: stage for stage, sql in readers for used in re.findall(r"larkspur_\d+", sql)}

    def _value(self, term: Term) -> str:
        match term.operator, term.operands:
            case "column", (column,):
                return self._column(column).value
            case "constant", (value,):
                return number(value)
            case "fold", _:
                raise ValueError("only the sites know which fold a row is in")
        operands = term._operands(self._value, _level)
        if term.operator in TESTS:
            return self.define(f"CASE WHEN {TESTS[term.operator].format(*operands)} THEN 1e0 ELSE 0e0 END", operands)
        return self.arithmetic(ARITHMETIC[term.operator].format(*operands), operands)

    def _column(self, column: Column) -> Reading:
        """A name that is not qualified and is no column would be text to SQLite."""
        return CellReader(self._dialect, self.define).read(column, f"raw.{_quoted(self._names[column.name])}")


def number(value: float) -> str:
    """With an exponent, without which it would be a decimal or a whole number."""
    if math.isnan(value):
        return "CAST(NULL AS DOUBLE)"
    digits = INF if math.isinf(value) else repr(abs(float(value)))
    digits += "e0" * ("e" not in digits)
    return f"(-{digits})" if value < 0 else digits


def _of_bins(encoder: Binned, slopes: Matrix, x: str) -> tuple[list[tuple[str, float]], str]:
    cases, variable = [], encoder.variable
    for part, value in zip(encoder.bins, encoder.loadings @ slopes, strict=True):
        if part.is_interval:
            above = f"{x} > {number(part.lower)} AND " * (part.lower > -math.inf)
            cases.append((f"{above}{x} <= {number(part.upper)}", value))
        elif part.codes:
            held = [_level(variable.levels[code]) if variable.kind == "text" else number(code) for code in part.codes]
            cases.append((f"{x} IN ({', '.join(held)})", value))
    return cases, "0e0"


def _of_number(encoder: Numeric, slopes: Matrix, x: str) -> tuple[list[tuple[str, float]], str]:
    limits = [(sign, limit) for sign, limit in (("<", encoder.lower), (">", encoder.upper)) if math.isfinite(limit)]
    clipped = [(f"{x} {sign} {number(limit)}", contribution(encoder, slopes, limit)) for sign, limit in limits]
    return clipped, f"{number(slopes[0])} * {x}"


def _sum(terms: Sequence[str]) -> str:
    """In groups, since both engines limit how deeply an expression nests."""
    groups = [" + ".join(terms[start : start + 50]) for start in range(0, len(terms), 50)]
    return groups[0] if len(groups) == 1 else _sum([f"({group})" for group in groups])


def _level(level: str) -> str:
    return string(stripped(level))


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'
