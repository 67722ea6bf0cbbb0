"""Filters and derived columns, written as Python expressions.

An expression is parsed once into a `Term`, which gives both the DML that the sites run and the values of one's own rows,
so that a model means the same thing in both places. The text is never evaluated as Python.
"""

import ast
import math
import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from keyword import iskeyword
from typing import Any
from unicodedata import is_normalized

import numpy as np

from . import _dml
from ._coding import date_text, days
from ._labels import Matrix
from .catalog import Column, suggestion


def _power(x: Any, y: Any) -> Any:
    """The sites, unlike NumPy, have no value for 1 to a missing or infinite power."""
    return np.where((np.abs(x) == 1) & ~np.isfinite(y), np.nan, np.power(x, y))


def _remainder(x: Any, y: Any) -> Any:
    """As at the sites, 0.9 is a multiple of 0.1, and the remainder of a huge number is exact."""
    times = np.floor(np.divide(x, y))
    rounded = np.clip(x - times * y, np.minimum(0, y), np.maximum(0, y))
    return np.where(np.maximum(np.abs(x), np.abs(times)) < 2.0**52, rounded, np.mod(x, y) + 0.0)


# Each operator's DML, and the same in NumPy.
OPERATORS: dict[str, tuple[str, Callable[..., Any]]] = {
    "Add": ("({} + {})", np.add),
    "Sub": ("({} - {})", np.subtract),
    "Mult": ("({} * {})", np.multiply),
    "Div": ("({} / {})", np.divide),
    "FloorDiv": ("({} %/% {})", lambda x, y: np.floor(np.divide(x, y))),
    "Mod": ("({} %% {})", _remainder),
    "Pow": ("({} ^ {})", _power),
    "USub": ("(-{})", np.negative),
    "Lt": ("({} < {})", np.less),
    "LtE": ("({} <= {})", np.less_equal),
    "Gt": ("({} > {})", np.greater),
    "GtE": ("({} >= {})", np.greater_equal),
    "Eq": ("({} == {})", np.equal),
    "NotEq": ("({} != {})", np.not_equal),
    "And": ("({} & {})", np.logical_and),
    "Or": ("({} | {})", np.logical_or),
    "Not": ("(!{})", np.logical_not),
    "IsTrue": ("(abs({}) > 0)", lambda x: np.abs(x) > 0),
    "IsFalse": ("({} == 0)", lambda x: np.equal(x, 0)),
    "isna": ("is.nan({})", np.isnan),
    "notna": ("(!is.nan({}))", lambda x: ~np.isnan(x)),
    "abs": ("abs({})", np.abs),
    "exp": ("exp({})", np.exp),
    "log": ("log({})", np.log),
    "sqrt": ("sqrt({})", np.sqrt),
    "floor": ("floor({})", np.floor),
    "min": ("min({}, {})", np.minimum),
    "max": ("max({}, {})", np.maximum),
    "fillna": ("replace(target = {}, pattern = NaN, replacement = {})", lambda x, fill: np.where(np.isnan(x), fill, x)),
    # Zero times an infinity is NaN. `replace` would be a filter of the infinite rows alone, which are often a few.
    "Finite": ("({0} + 0 * {0})", lambda x: np.where(np.isinf(x), np.nan, x)),
}
FORMULAS = {"fillna": "fillna({}, {})", "Finite": "finite({})"}
COMPARISONS = ("Lt", "LtE", "Gt", "GtE", "Eq", "NotEq")
LOGICAL = (*COMPARISONS, "And", "Or", "Not", "IsTrue", "IsFalse", "isna", "notna")
UNBOUNDED = ("Div", "FloorDiv", "Pow", "log", "exp")
OPPOSITES = {"IsTrue": "IsFalse", "IsFalse": "IsTrue", "And": "Or", "Or": "And"}
FUNCTIONS = [name for name in OPERATORS if name.islower()]

# As in pandas' `query`, a name may be between backticks, and & and | mean `and` and `or`. Strings stay as they are.
WORDS = {"&": " and ", "|": " or "}
SPELLINGS = re.compile(
    r""""(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|`(?P<name>[^`]*)`|(?P<word>[\w.\x80-\U0010ffff]+)|[&|#]"""
)

# Without its quotes a date is arithmetic, and a year is a day in 1975.
UNQUOTED_DATE = re.compile(r"((19|20)\d\d(\d\d)?|\d{8})(\.\d+)?( [-/] \d\d?){0,2}|\d\d? [-/] \d\d? [-/] \d{2,4}")


@dataclass(frozen=True)
class Term:
    """`operator` is "column", "constant", "fold", "site" or one of OPERATORS. The first four have plain operands."""

    operator: str
    operands: tuple[Any, ...]

    @property
    def kind(self) -> str:
        if self.operator == "column":
            return str(self.operands[0].kind)
        return "boolean" if self.operator in (*LOGICAL, "site") else "number"

    @property
    def is_date(self) -> bool:
        """A stored date, perhaps filled, clipped or moved by some days. The difference of two is a number."""
        if self.operator == "Sub":
            return self.operands[0].is_date and not self.operands[1].is_date
        passes = self.operator in ("fillna", "Finite", "floor", "min", "max", "Add")
        return any(one.is_date for one in self.operands) if passes else self.kind == "date"

    def terms(self) -> list["Term"]:
        return [self, *(term for operand in self.operands if isinstance(operand, Term) for term in operand.terms())]

    def columns(self) -> list[Column]:
        return [term.operands[0] for term in self.terms() if term.operator == "column"]

    def names_level(self, column: Column, level: str) -> bool:
        if level not in column.levels:
            return False
        sides = {Term("column", (column,)), Term("constant", (column.levels.index(level) + 1.0,))}
        return any(set(term.operands) == sides for term in self.terms())

    def conjuncts(self) -> list["Term"]:
        """The conditions that `and` joins."""
        return [part for side in self.operands for part in side.conjuncts()] if self.operator == "And" else [self]

    def alternatives(self) -> list["Term"]:
        """The conditions that `or` joins."""
        return [part for side in self.operands for part in side.alternatives()] if self.operator == "Or" else [self]

    def formula(self, column: Callable[[str], str], place: str = "") -> str:
        """As an argument of the library. `place` ends the operands of a fold, if that is not of the main dataset."""
        if self.operator == "fold":
            return "fold({}, {}{})".format(*self.operands, place)
        if self.operator not in OPERATORS:
            return self.dml(column, str)
        tests = self.alternatives()
        if len(tests) > 1 and all(one.operator == "Eq" and one.operands[0] == tests[0].operands[0] for one in tests):
            pairs = [one._formulas(column, place) for one in tests]
            return f"in({pairs[0][0]}, {', '.join(value for _, value in pairs)})"
        template = FORMULAS.get(self.operator, OPERATORS[self.operator][0])
        return template.format(*self._formulas(column, place))

    def _formulas(self, column: Callable[[str], str], place: str) -> list[str]:
        """Of its operands. A date goes in quotes where the library would take its days for a year."""
        compares_dates = self.operator in COMPARISONS and any(one.is_date for one in self.operands)

        def written(part: Term) -> str:
            text = part.formula(column, place)
            return _dml.string(date_text(part.operands[0])) if compares_dates and UNQUOTED_DATE.fullmatch(text) else text

        return self._operands(written)

    def dml(self, column: Callable[[str], str], rows: Callable[[], str]) -> str:
        """`column` gives a column's DML, and `rows` the DML of the dataset that is divided into folds."""
        match self.operator, self.operands:
            case "column", (source,):
                return column(source.name)
            case "constant", (value,):
                return _dml.number(value)
            case "fold", (k, seed):
                return f"fold({k}, {seed}, {rows()})"
            case "site", _:
                raise ValueError("site(...) belongs in a filter, once, alone or joined to the rest by `and`")
        return OPERATORS[self.operator][0].format(*self._operands(lambda part: part.dml(column, rows)))

    def _operands(self, written: Callable[["Term"], str], quoted: Callable[[str], str] = _dml.string) -> list[str]:
        """A constant beside a text column is a level's code, and is written as its name."""
        levels = next((one.operands[0].levels for one in self.operands if one.kind == "text"), None)
        return [
            quoted(levels[int(one.operands[0]) - 1]) if levels and one.operator == "constant" else written(one)
            for one in self.operands
        ]

    def values(self, columns: Mapping[str, Matrix]) -> Any:
        match self.operator, self.operands:
            case "column", (source,):
                return columns[source.name]
            case "constant", (value,):
                return value
            case "fold", _:
                raise ValueError("only the sites know which fold a row is in")
        with np.errstate(all="ignore"):
            result = OPERATORS[self.operator][1](*(operand.values(columns) for operand in self.operands))
        return np.asarray(result, dtype=np.float64)


def parse(text: str, find: Callable[[str], Column]) -> Term:
    """`find` gives the column of a name, or raises."""
    try:
        tree = ast.parse(SPELLINGS.sub(_as_python, text).strip(), mode="eval").body
    except SyntaxError:
        raise ValueError(
            f"""'{text}' is neither a column nor an expression such as '`age in years` <= 30 and home == "rent"'"""
        ) from None
    term = _Parser(find).term(tree)
    if not any(part.operator in ("column", "fold", "site") for part in term.terms()):
        raise ValueError(f"'{text}' names no column")
    return term


def finite(term: Term) -> Term:
    """Where a division, a power or a logarithm leaves an infinite result, that counts as missing."""
    unbounded = term.kind == "number" and any(part.operator in UNBOUNDED for part in term.terms())
    return Term("Finite", (term,)) if unbounded else term


def condition(term: Term) -> Term:
    """DML takes a missing cell for true, so no column or number is used as a condition as it stands."""
    return term if term.operator in (*LOGICAL, "site") else _applied("IsTrue", finite(term))


def _negated(term: Term) -> Term:
    """A missing flag is neither true nor false, as in pandas and SQL, so it fails a condition and its opposite."""
    if term.operator in ("IsTrue", "IsFalse"):
        return Term(OPPOSITES[term.operator], term.operands)
    if term.operator in ("And", "Or") and any(part.operator in ("IsTrue", "IsFalse") for part in term.terms()):
        return Term(OPPOSITES[term.operator], tuple(map(_negated, term.operands)))
    return _applied("Not", term)


def _applied(operator: str, *operands: Term) -> Term:
    """Arithmetic on constants is done here, since DML would do some of it in whole numbers."""
    term = Term(operator, operands)
    return Term("constant", (float(term.values({})),)) if all(one.operator == "constant" for one in operands) else term


def _as_python(found: re.Match[str]) -> str:
    """Python would take the rest of a line after # for a comment, and a name such as Nº for No."""
    if found[0] == "#":
        raise ValueError(f"'{found.string}' holds a #: put a name that has one between backticks")
    if found["word"] and not is_normalized("NFKC", found["word"]):
        return f"col({found['word']!r})"
    return WORDS.get(found[0], found[0]) if found["name"] is None else f"col({found['name']!r})"


def spelled(name: str) -> str:
    """A column's name as an expression must have it."""
    if "`" in name:
        return f"col({name!r})"
    return name if all(part.isidentifier() and not iskeyword(part) for part in name.split(".", 1)) else f"`{name}`"


class _Parser:
    def __init__(self, find: Callable[[str], Column]) -> None:
        self._find = find

    def term(self, node: ast.expr) -> Term:
        match node:
            case ast.Constant(value=int() | float() as value) if math.isfinite(value):
                return Term("constant", (float(value),))
            case ast.Name(id=name) | ast.Call(func=ast.Name(id="col"), args=[ast.Constant(value=str() as name)]):
                return Term("column", (self._find(name),))
            case ast.Attribute(value=ast.Name(id=dataset), attr=column):
                return Term("column", (self._find(f"{dataset}.{column}"),))
            case ast.Call(func=ast.Name(id="fold")):
                return _fold(node)
            case ast.Call(func=ast.Name(id="site"), args=[ast.Constant(value=str() as name)], keywords=[]):
                return Term("site", (name,))
            case ast.Call(func=ast.Name(id=name), args=args, keywords=[]) if name in FUNCTIONS:
                return self._call(name, args)
            case ast.UnaryOp(op=ast.Not() | ast.Invert(), operand=operand):
                return _negated(condition(self._number(operand)))
            case ast.UnaryOp(op=ast.USub(), operand=operand):
                return _applied("USub", self._number(operand))
            case ast.BinOp(left=left, op=op, right=right) if type(op).__name__ in OPERATORS:
                return _applied(type(op).__name__, self._number(left), self._number(right))
            case ast.BoolOp(op=op, values=values):
                return chain(type(op).__name__, [condition(self._number(value)) for value in values])
            case ast.Compare(left=left, ops=ops, comparators=rights):
                return chain("And", [self._comparison(*parts) for parts in zip([left, *rights], ops, rights)])
        raise ValueError(
            f"a filter cannot hold '{ast.unparse(node)}': use columns, numbers, arithmetic, comparisons, in, and, or, "
            f"not, fold, site, {', '.join(FUNCTIONS)}"
        )

    def _number(self, node: ast.expr) -> Term:
        term = self.term(node)
        if term.kind == "text":
            name, level = ast.unparse(node), next(iter(term.operands[0].levels), "")
            raise ValueError(f"'{name}' is text: compare it with a level, as in {name} == \"{level}\"")
        return term

    def _call(self, name: str, args: list[ast.expr]) -> Term:
        if len(args) != (expected := OPERATORS[name][0].count("{}")):
            raise ValueError(f"{name} takes {expected} argument(s), not {len(args)}")
        operands = tuple(map(self.term if name in LOGICAL else self._number, args))
        if name == "fillna" and operands[1].operator != "constant":
            raise ValueError("fillna fills with a number, not with a column")
        return _applied(name, *(map(finite, operands) if name in ("isna", "notna", "fillna") else operands))

    def _comparison(self, left: ast.expr, op: ast.cmpop, right: ast.expr) -> Term:
        name = type(op).__name__
        if name in ("In", "NotIn") and isinstance(right, ast.Tuple | ast.List | ast.Set) and right.elts:
            found = chain("Or", [self._comparison(left, ast.Eq(), member) for member in right.elts])
            return found if name == "In" else Term("Not", (found,))
        if name not in COMPARISONS:
            raise ValueError("a filter compares with <, <=, >, >=, == or !=, or tests as in 'grade in (1, 2)'")
        for side in (left, right):
            if isinstance(side, ast.UnaryOp) and isinstance(side.op, ast.Invert):
                if self.term(side.operand).kind != "boolean":
                    raise ValueError(f"~ takes only '{ast.unparse(side.operand)}' here: put the comparison in brackets")
        return _applied(name, finite(self._compared(left, right, name)), finite(self._compared(right, left, name)))

    def _compared(self, node: ast.expr, other: ast.expr, comparison: str) -> Term:
        """A string takes its meaning from the column on the other side."""
        if _is_string(node) and not _is_string(other):
            column, text = self.term(other), ast.literal_eval(node)
            if column.is_date:
                return Term("constant", (days(text),))
            if column.kind == "text":
                return Term("constant", (_code(column.operands[0], text, comparison),))
            raise ValueError(f"a filter cannot hold {text!r} here, since '{ast.unparse(other)}' is a {column.kind}")
        if UNQUOTED_DATE.fullmatch(ast.unparse(node)) and not _is_string(other) and self.term(other).is_date:
            name = ast.unparse(other)
            raise ValueError(f"'{name}' is a date: compare it with one in quotes, as in {name} >= \"2020-01-01\"")
        return self.term(node) if _is_string(other) or ast.dump(node) == ast.dump(other) else self._number(node)


def _is_string(node: ast.expr) -> bool:
    return isinstance(node, ast.Constant) and isinstance(node.value, str)


def _code(column: Column, level: str, comparison: str) -> float:
    if comparison not in ("Eq", "NotEq"):
        raise ValueError(f"the levels of '{column.name}' have no order: use ==, != or in")
    if level not in column.levels:
        hint = suggestion(level, column.levels) or f"; its levels are {', '.join(column.levels)}"
        raise ValueError(f"'{column.name}' has no level '{level}'{hint}")
    return column.levels.index(level) + 1.0


def _fold(call: ast.Call) -> Term:
    given = dict(zip(("k", "seed"), call.args)) | {str(keyword.arg): keyword.value for keyword in call.keywords}
    match given.get("k"), given.get("seed"), len(call.args) + len(call.keywords):
        case ast.Constant(value=int(k)), ast.Constant(value=int(seed)), 2 if k >= 2:
            return Term("fold", (k, int(seed)))
    raise ValueError(f"fold takes a number of folds, 2 or more, and a seed, as in fold(5, 7), not {ast.unparse(call)}")


def chain(operator: str, operands: list[Term]) -> Term:
    """Balanced, so that a long list of levels does not nest too deeply for a script."""
    if len(operands) == 1:
        return operands[0]
    middle = len(operands) // 2
    return Term(operator, (chain(operator, operands[:middle]), chain(operator, operands[middle:])))
