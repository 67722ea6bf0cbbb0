"""Asks the sites a series of questions, each of which may depend on the answers to the last.

A task is a generator that yields lists of questions and is sent their answers. `together` advances many tasks in step,
so that fifteen columns take no more jobs than the slowest of them.
"""

from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np

from . import _dml, errors
from ._labels import Matrix
from ._selection import Selection, Variable
from ._snapshot import Snapshot

THRESHOLD = 50
"""The fewest rows that a site releases anything about. Its owner may ask for more."""

JOB_CHARACTERS = 150_000
JOB_CELLS = 8_000
JOBS_AT_ONCE = 4

REMEDIES = {
    "NARROW_FILTER": "Each lender needs 50 rows, or none, on either side of every condition. Widen `where`.",
    "DOMINATED_CELL": "One or two rows outweigh the rest at that lender. Try winsorize=0.01, or a logarithm.",
    "NEARLY_CONSTANT": "All but a few of that lender's rows have one value. Leave the column out, or widen `where`.",
}
UNSTABLE = (
    "Some columns may depend on others, or a level may have only one class of the label. "
    "Leave one out of `columns`, raise `min_frequency`, add a penalty, or loosen `tolerance`."
)


@dataclass(frozen=True)
class Question:
    """DML for a central row of `width` cells."""

    dml: str
    width: int = 1


T = TypeVar("T")
Task = Generator[list[Question], list[Matrix], T]


def probe(indicators: str, width: int) -> Question:
    """For each 0/1 column: NaN if a site would refuse to count it, else whether it has any rows. No count is sent."""
    return Question(f"probe({indicators})", width)


def optional(aggregate: str) -> Question:
    """NaN if a site refuses."""
    return Question(f"as.matrix(ifRefused({aggregate}, NaN))")


def ask(question: Question) -> Task[Matrix]:
    return (yield [question])[0]


def together(tasks: Iterable[Task[T]]) -> Task[list[T]]:
    running = dict(enumerate(tasks))
    replies: dict[int, Any] = dict.fromkeys(running)
    results: dict[int, T] = {}
    while True:
        asked = {}
        for number, reply in replies.items():
            try:
                asked[number] = running[number].send(reply)
            except StopIteration as end:
                results[number] = end.value
        if not asked:
            return [results[number] for number in running]
        answers = iter((yield [question for questions in asked.values() for question in questions]))
        replies = {number: [next(answers) for _ in questions] for number, questions in asked.items()}


class Survey:
    """Runs tasks on one cohort, and on one version of each site's data."""

    def __init__(
        self, snapshot: Snapshot, dataset: str, where: str | None = None, beside: Variable | None = None
    ) -> None:
        self.snapshot = snapshot
        self.selection = Selection(snapshot.catalog, dataset, where, beside)
        self.rows = 0
        """Of the cohort. Known after the first answer."""

    @property
    def least_bin(self) -> float:
        """How many rows a bin is likely to need in all, to have enough at the smallest site."""
        sizes = [held.rows for held in self.selection.holdings if held.rows > 0]
        return THRESHOLD * sum(sizes) / min(sizes)

    def run(self, task: Task[T]) -> T:
        answers: Any = None
        while True:
            try:
                questions = task.send(answers)
            except StopIteration as end:
                result: T = end.value
                return result
            answers = self.answer(questions)
            if self.rows == 0:
                raise errors.ScriptError(f"the cohort is empty: no row has {self.selection.where}")

    def at_sites_of(self, variable: Variable, task: Callable[["Survey"], Task[T]]) -> Task[T]:
        """A masked product has no probe, so a task that probes a variable goes without the other side's conditions."""
        if not self.selection.is_filtered_elsewhere(variable):
            return (yield from task(self))
        wider = Survey(self.snapshot, self.selection.dataset.name, self.selection.where, variable)
        return wider.run(task(wider))

    def answer(self, questions: Sequence[Question]) -> list[Matrix]:
        with in_own_terms(self.selection), self.snapshot.side_by_side(JOBS_AT_ONCE) as jobs:
            cells = np.concatenate(list(jobs.map(self._job, _batches(questions))))
        return np.split(cells, np.cumsum([question.width for question in questions])[:-1])

    def _job(self, questions: Sequence[Question]) -> Matrix:
        parts = [f"as.matrix({self.selection.size()})", *(question.dml for question in questions)]
        script = (
            PROBE
            + self.selection.script()
            + "answers = cbind(\n  " + ",\n  ".join(parts) + ")\n"
            + "kinds = is.nan(answers) + 2 * (answers == Inf) + 3 * (answers == -Inf)\n"
            + 'write(rbind(ifelse(kinds == 0, answers, 0), kinds), "answers")\n'
        )
        result = self.snapshot.run(script, self.selection.datasets_read, progress=False)
        # An output holds only finite numbers, so a second row says which answers are not.
        values, kinds = result["answers"]
        self.rows = round(values[0])
        return np.choose(kinds.astype(int), [values, np.nan, np.inf, -np.inf])[1:]


def require_accepted(survey: Survey, variable: Variable) -> Task[None]:
    """An expression may hold a filter of a few rows. Every aggregate of it is then refused, however large."""
    if variable.term.operator == "column":
        return
    values = survey.selection.values(variable)
    if np.isnan((yield from ask(probe(f"is.nan({values}) | {values} <= Inf", 1)))[0]):
        raise errors.TooFewRows(
            f"a part of the expression '{variable.name}' picks out only a few rows at some lender",
            "A condition that multiplies, and fillna of a derived value, need 50 rows or none on either side. "
            'Widen that condition, leave the gaps to `impute`, or bound the argument, as in "log(max(x, 1))".',
        )


PROBE = """probe = function(Matrix[Double] M) return (Matrix[Double] found) {
  found = matrix(0, rows = 1, cols = ncol(M))
  for (j in 1:ncol(M)) { found[1, j] = ifRefused(max(M[, j]), NaN) }
}
"""


@contextmanager
def in_own_terms(selection: Selection) -> Iterator[None]:
    """The analyst did not write the script, so an error names the call's arguments in place of a line."""
    try:
        yield
    except errors.LarkspurError as error:
        if error.line is not None:
            cohort = f" where {selection.where}" if selection.where else ""
            error.message += f" (in '{selection.dataset.name}'{cohort})"
            error.line = error.source = None
            if isinstance(error, errors.TooFewRows):
                error.hint = REMEDIES.get(error.refusal.get("rule", ""), "Widen `where`, or leave that column out.")
            elif isinstance(error, errors.NumericallyUnstable):
                error.hint = UNSTABLE
            elif isinstance(error, errors.ScriptError):
                error.hint = None
        raise


def _batches(questions: Sequence[Question]) -> list[list[Question]]:
    batches: list[list[Question]] = [[]]
    size = cells = 0
    for question in questions:
        size, cells = size + len(question.dml), cells + question.width
        if batches[-1] and (size > JOB_CHARACTERS or cells > JOB_CELLS):
            batches.append([])
            size, cells = len(question.dml), question.width
        batches[-1].append(question)
    return batches
