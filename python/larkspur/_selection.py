"""Turns names of datasets and columns, and a cohort filter, into the DML that reads them."""

import ast
import math
from collections.abc import Mapping, Sequence

from .catalog import Dataset, suggestion

ARITHMETIC = {ast.Add: "+", ast.Sub: "-", ast.Mult: "*", ast.Div: "/", ast.Pow: "^", ast.Mod: "%%"}
COMPARISONS = {ast.Lt: "<", ast.LtE: "<=", ast.Gt: ">", ast.GtE: ">=", ast.Eq: "==", ast.NotEq: "!="}
COLUMNS_ON_A_LINE = 6


class Selection:
    """A column is named as `column` if it is in the main dataset, as `dataset.column`, or as a dataset that has one."""

    def __init__(self, catalog: Mapping[str, Dataset], main: str, columns: Sequence[str] | None) -> None:
        if not isinstance(main, str):
            raise TypeError(f"the rows stay at the sites: give a dataset's name, not a {type(main).__name__}")
        if main not in catalog:
            raise ValueError(f"there is no dataset '{main}'{suggestion(main, catalog)}")
        self._catalog = catalog
        self._main = catalog[main]
        self._columns = [columns] if isinstance(columns, str) else columns
        self._variables: dict[str, str] = {}

    def features(self, target: str | None) -> list[str]:
        """By default, every column of the main dataset but the target."""
        if self._columns is not None:
            return list(self._columns)
        taken = None if target is None else self._find(target)
        return [column for column in self._main.columns if self._find(column) != taken]

    def script(self, target: str | None, where: str | None) -> str:
        """Defines X, and y if there is a target."""
        values = {"X": self._matrix(self.features(target))}
        if target is not None:
            values["y"] = self._matrix([target])
        lines = [f"{name} = {value}" for name, value in values.items()]
        if where is not None:
            lines.append(f"cohort = {self._filter(where)}")
            lines += [f'{name} = removeEmpty(target = {name}, margin = "rows", select = cohort)' for name in values]
        reads = [f'{variable} = read("{dataset}")' for dataset, variable in self._variables.items()]
        return "\n".join(reads + lines) + "\n"

    def _find(self, name: str) -> tuple[str, int]:
        dataset, dot, column = name.partition(".")
        if name not in self._main.columns and dataset in self._catalog:
            other = self._catalog[dataset]
            if dot:
                return dataset, other.position(column)
            if len(other.columns) > 1:
                raise ValueError(f"'{name}' has several columns: name one, as in '{name}.{other.columns[0]}'")
            return dataset, 1
        return self._main.name, self._main.position(name)

    def _matrix(self, names: Sequence[str]) -> str:
        runs: list[tuple[str, int, int]] = []
        for dataset, position in map(self._find, names):
            if runs and runs[-1][0] == dataset and runs[-1][2] == position - 1:
                runs[-1] = (dataset, runs[-1][1], position)
            else:
                runs.append((dataset, position, position))
        if not runs:
            raise ValueError("choose at least one column")
        slices = [self._slice(*run) for run in runs]
        if len(slices) == 1:
            return slices[0]
        lines = [", ".join(slices[at : at + COLUMNS_ON_A_LINE]) for at in range(0, len(slices), COLUMNS_ON_A_LINE)]
        return "cbind(" + ",\n          ".join(lines) + ")"

    def _slice(self, dataset: str, first: int, last: int) -> str:
        variable = self._variables.setdefault(dataset, f"data{len(self._variables) + 1}")
        return f"{variable}[, {first}]" if first == last else f"{variable}[, {first}:{last}]"

    def _filter(self, where: str) -> str:
        try:
            return self._expression(ast.parse(where.strip(), mode="eval").body)
        except SyntaxError:
            raise ValueError(f"'{where}' is not a filter such as 'vintage <= 7 and grade in (1, 2)'") from None

    def _expression(self, node: ast.expr) -> str:
        match node:
            case ast.Constant(value=int() | float() as number) if math.isfinite(number):
                return repr(number + 0)
            case ast.Name(id=name) | ast.Call(func=ast.Name(id="col"), args=[ast.Constant(value=str() as name)]):
                return self._matrix([name])
            case ast.Attribute(value=ast.Name(id=dataset), attr=column):
                return self._matrix([f"{dataset}.{column}"])
            case ast.UnaryOp(op=ast.Not() | ast.USub() as op, operand=operand):
                return f"({'!' if isinstance(op, ast.Not) else '-'}{self._expression(operand)})"
            case ast.BinOp(left=left, op=op, right=right) if type(op) in ARITHMETIC:
                return _joined(ARITHMETIC[type(op)], [self._expression(left), self._expression(right)])
            case ast.BoolOp(op=op, values=values):
                return _joined("&" if isinstance(op, ast.And) else "|", [self._expression(value) for value in values])
            case ast.Compare(left=left, ops=ops, comparators=rights):
                return _joined("&", [self._comparison(*parts) for parts in zip([left, *rights], ops, rights)])
        raise ValueError(
            f"a filter cannot hold '{ast.unparse(node)}': use columns, numbers, arithmetic, comparisons, and, or, not"
        )

    def _comparison(self, left: ast.expr, op: ast.cmpop, right: ast.expr) -> str:
        if type(op) in COMPARISONS:
            return _joined(COMPARISONS[type(op)], [self._expression(left), self._expression(right)])
        if isinstance(op, ast.In | ast.NotIn) and isinstance(right, ast.Tuple | ast.List | ast.Set) and right.elts:
            found = _joined("|", [self._comparison(left, ast.Eq(), member) for member in right.elts])
            return found if isinstance(op, ast.In) else f"(!{found})"
        raise ValueError("a filter compares with <, <=, >, >=, == or !=, or tests as in 'grade in (1, 2)'")


def _joined(operator: str, operands: list[str]) -> str:
    return operands[0] if len(operands) == 1 else "(" + f" {operator} ".join(operands) + ")"
