"""Calls the library's procedures on one cohort, and reads the tables that they write."""

import copy
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context
from typing import Any, TypeVar

import numpy as np

from . import _able, _dml, _faults, errors
from ._diagnosis import Question
from ._labels import Matrix
from ._selection import Variable
from ._snapshot import Snapshot
from .job import Result

COLUMNS_IN_A_JOB = {"describe": 64, "woe": 64}
JOBS_AT_ONCE = 8

T = TypeVar("T")
R = TypeVar("R")

FINDING = re.compile(r"(column \d+|the \w+): (.*?)(?:, at (.*))?")
"""How a procedure states a fault or a warning: its subject, the problem, and perhaps a detail."""


class Call:
    """One call of the client. It remembers which variable each argument stands for, to name it in a message."""

    def __init__(self, snapshot: Snapshot, dataset: str, where: str | None = None) -> None:
        self.snapshot = snapshot
        self.selection = snapshot.select(dataset, where)
        self._subjects: dict[str, Variable] = {}

    def columns(self, variables: Sequence[Variable], positions: Iterable[int] | None = None) -> str:
        """The argument `columns`. With `positions`, the variables have those places in another list."""
        numbered = zip(positions or range(1, len(variables) + 1), variables, strict=True)
        self._subjects |= {f"column {position}": variable for position, variable in numbered}
        return ", ".join(self.selection.formula(variable.term) for variable in variables)

    def column(self, role: str, variable: Variable | str | None) -> str | None:
        """An argument such as the label."""
        if variable is None:
            return None
        self._subjects[f"the {role}"] = variable if isinstance(variable, Variable) else self.selection.variable(variable)
        return self.selection.formula(self._subjects[f"the {role}"].term)

    def weight(self, name: str | None) -> str | None:
        self.require_number("sample_weight", name)
        return self.column("weight", name)

    def require_number(self, argument: str, name: str | None) -> None:
        if name is not None and self.selection.variable(name).kind == "text":
            raise ValueError(f"{argument} must be a number, and '{name}' is text")

    def label(self, name: str, has_classes: bool = True) -> dict[str, Any]:
        """The arguments that give a label."""
        variable = self.selection.variable(name)
        args: dict[str, Any] = {"label": self.column("label", variable)}
        if has_classes and len(variable.classes) != 2:
            example = f'{variable.expression} == "{next(iter(variable.classes), "")}"'
            raise ValueError(
                f"the label '{name}' has {len(variable.classes)} levels, not 2: say which is the event, as in '{example}'"
            )
        if has_classes and variable.kind == "text":
            args["non_event"], args["event"] = map(_dml.level_id, variable.classes)
        return args

    def run(
        self, procedure: str, args: Mapping[str, Any], tolerance: float | None = None, force: Mapping[str, str] | None = None
    ) -> Result:
        """An argument that is None is left out."""
        selection = self.selection
        args = {"data": selection.dataset.name, "where": selection.cohort()} | dict(args)
        given = {name: value for name, value in args.items() if value is not None}
        last: Question | None = getattr(self, "question", None)
        question = self.question = Question(self, procedure, given, last and (last if last.result else last.before))
        if current := _able.CURRENT.get():
            current.question = question
        try:
            result = question.result = self.snapshot.run(f"library:{procedure}", selection.datasets_read, given, tolerance=tolerance, force=force)
        except errors.LarkspurError as error:
            found = FINDING.fullmatch(error.message)
            question.lacks_labels = bool(found and found[1] == "the label" and found[2].endswith("missing values"))
            if found and (fault := _faults.error(found[1], found[2], found[3], self._subjects, selection.where)):
                fault.job_id = error.job_id
                if isinstance(fault, errors.TooFewRows) and found[1] == "the label" and question.allows_without_smallest():
                    fault.hint = f"{fault.hint} Or leave out such lenders with consortium.where_able()."
                raise fault from None
            _faults.put_in_own_terms(error, selection)
            raise
        for variable, problem, detail in self.findings(result):
            _faults.warn(variable, problem, detail)
        return result

    def run_by_columns(
        self, procedure: str, variables: Sequence[Variable], args: Mapping[str, Any]
    ) -> list[tuple[Sequence[Variable], Result]]:
        """Many columns take several jobs side by side, since each job has only one of a coordinator's cores."""

        def run(some: Sequence[Variable]) -> tuple[Sequence[Variable], Result]:
            own = copy.copy(self)
            own._subjects = dict(self._subjects)
            return some, own.run(procedure, {"columns": own.columns(some), **args})

        size = COLUMNS_IN_A_JOB[procedure]
        return side_by_side(run, [variables[start : start + size] for start in range(0, len(variables), size)])

    def findings(self, result: Result) -> list[tuple[Variable, str, str]]:
        """The warnings that a procedure printed, in the order of the columns."""
        lines = dict.fromkeys(line.removeprefix("? ") for line in result.printed)
        found = [match for line in lines if (match := FINDING.fullmatch(line))]
        return [(one, match[2], match[3]) for name, one in self._subjects.items() for match in found if match[1] == name]


def side_by_side(work: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """The results in order. After a failure or an interrupt no further item is begun."""
    if len(items) == 1:
        return [work(items[0])]
    with ThreadPoolExecutor(JOBS_AT_ONCE) as pool:
        return list(pool.map(lambda context, item: context.run(work, item), [copy_context() for _ in items], items))


def packed(table: Matrix) -> Matrix:
    """As tables.dml does."""
    kinds = np.isnan(table) + 2 * (table == np.inf) + 3 * (table == -np.inf)
    return np.vstack([np.where(kinds == 0, table, 0), kinds])


def unpacked(both: Matrix) -> Matrix:
    values, kinds = np.split(both, 2)
    table: Matrix = np.choose(kinds.astype(int), [values, np.nan, np.inf, -np.inf])
    return table


def unstacked(table: Matrix) -> dict[int, Matrix]:
    """The parts of a table, by their number in its last column."""
    parts = np.split(table, np.flatnonzero(np.diff(table[:, -1])) + 1)
    return {int(part[0, -1]): part[:, :-1] for part in parts}
