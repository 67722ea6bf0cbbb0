"""A label of two classes, and the events and non-events in each of a variable's bins."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from . import _arguments, _dml, errors
from ._bins import Bin, Bins, grouped, indicators, union
from ._coding import OTHER
from ._expressions import Term
from ._labels import Matrix
from ._merging import Merger, merged_for, smallest_merged
from ._partition import Cell, count_in, partition_of
from ._risk import Outcome, event_rates
from ._selection import Variable
from ._survey import Question, Survey, Task, ask, probe
from ._weighting import coarsened_until_answered, weight_in, without_weightless

MOST_MASKED_BINS = 20

ROUNDING = 1e-10
"""A class with a smaller share of a bin's weight is only the rounding of a difference."""


@dataclass(frozen=True)
class Label:
    """`values` names a 0/1 column in the script, which is 1 for the second of the `classes`. So is `event`."""

    name: str
    values: str
    classes: list[Any]
    events: float
    sites: frozenset[str]
    event: Variable


@dataclass(frozen=True)
class Classed:
    """Each bin's rows of either class, or in a weighted fit their total weight."""

    bins: list[Bin]
    non_events: Matrix
    events: Matrix

    @property
    def counts(self) -> Matrix:
        return self.non_events + self.events

    def merged(self, groups: Sequence[slice]) -> "Classed":
        non_events, events = (np.array([cells[g].sum() for g in groups]) for cells in (self.non_events, self.events))
        return Classed([union(self.bins[group]) for group in groups], non_events, events)

    def with_rare_pooled(self, share: float) -> "Classed":
        """Pools the levels that have less than that share of the rows, and puts the pool last."""
        rare = [bool(part.codes) and count < share * self.counts.sum() for part, count in zip(self.bins, self.counts)]
        if sum(rare) < 2:
            return self
        order, common = np.argsort(rare, kind="stable"), rare.count(False)
        ordered = Classed([self.bins[at] for at in order], self.non_events[order], self.events[order])
        return ordered.merged([*(slice(at, at + 1) for at in range(common)), slice(common, len(rare))])

    def coarsened(self, bins: Bins) -> "Classed":
        return self.merged(grouped(self.bins, self.counts.tolist(), bins))


def classes_of(variable: Variable) -> dict[Any, float]:
    """With their codes. As in scikit-learn they are sorted, and the second is the event."""
    if variable.kind == "text":
        return dict(sorted((level, code) for code, level in variable.levels.items() if level != OTHER))
    return {False: 0, True: 1} if variable.kind == "boolean" else {0: 0, 1: 1}


def binary_label(survey: Survey, name: str) -> Task[Label]:
    variable = survey.selection.variable(name)
    classes = classes_of(variable)
    if len(classes) != 2:
        example = f'{variable.expression} == "{next(iter(classes), "")}"'
        raise ValueError(
            f"the label '{name}' has {len(classes)} levels, not 2: say which is the event, as in '{example}'"
        )
    yield from survey.at_sites_of(variable, lambda own: _check_classes(own, variable, classes))
    values = survey.selection.values(variable)
    if variable.kind == "text":
        values = survey.selection.define(_dml.is_any(values, list(classes.values())[1:]))
    [events] = yield from ask(Question(f"colSums({values})"))
    return Label(name, values, list(classes), events, survey.selection.sites(variable), _event(variable, classes))


def _event(label: Variable, classes: dict[Any, float]) -> Variable:
    code = Term("constant", (float(list(classes.values())[1]),))
    return Variable(label.name, Term("Eq", (label.term, code))) if label.kind == "text" else label


def _check_classes(survey: Survey, variable: Variable, classes: dict[Any, float]) -> Task[None]:
    name, raw = variable.name, survey.selection.values(variable)
    no, yes = (_dml.is_any(raw, [code]) for code in classes.values())
    missing, neither, *sides = yield from ask(probe(_dml.cbind([f"is.nan({raw})", f"(!({no} | {yes}))", no, yes]), 4))
    if missing != 0:
        raise errors.ScriptError(f"the label '{name}' has missing values", variable.hint_to_filter)
    if neither != 0 or 0 in sides:
        raise errors.ScriptError(
            f"the labels must be {' or '.join(map(repr, classes))}, with some of each, in '{name}'",
            f"If it is coded otherwise, give a condition as the label, such as '{variable.expression} == 2'.",
        )
    if np.isnan(sides).any():
        scarce = list(classes)[int(np.isnan(sides).argmax())]
        cohort = f" where {survey.selection.where}" if survey.selection.where else ""
        raise errors.TooFewRows(
            f"some lender has only a few rows in which {name} is {scarce!r}{cohort}",
            "Each lender needs 50 of each class, or none. Widen `where`, or use fewer folds.",
        )


def classed_variable(
    survey: Survey, variable: Variable, label: Label, weights: Variable | None = None
) -> Task[Classed]:
    """The finest bins in which both classes may be counted. They do not depend on how many the caller wants."""
    selection = survey.selection
    values, outcome = selection.values(variable), Outcome(label.event, weights)
    weight = None if weights is None else selection.values(weights)
    cells = yield from partition_of(survey, variable)
    if weight is not None:
        cells = yield from without_weightless(values, cells, weight)
    if selection.sites(variable) != label.sites:
        found = yield from classed_across_sites(values, cells, label, weight)
        if variable.levels and 1 < len(found.bins) < len(cells):
            _arguments.warn(
                f"levels of '{variable.name}' were merged by their order and not by their risk, which cannot be "
                "estimated across the sites. Check the bins, or group the levels in an expression of your own."
            )
        return found
    bins = yield from merged_for(survey, variable, cells, outcome)
    if weight is None:
        return (yield from _counted(values, bins, label))
    return (yield from _weighed(survey, variable, [Cell(part, count_in(cells, part)) for part in bins], outcome))


def classed(survey: Survey, scores: str, cells: Sequence[Cell], label: Label) -> Task[Classed]:
    """The same for numbers of which none is missing."""
    bins = yield from Merger(survey, scores, Outcome(label.event).classes(survey.selection)).of_runs(cells)
    return (yield from _counted(scores, bins, label))


def classed_across_sites(values: str, cells: Sequence[Cell], label: Label, weights: str | None = None) -> Task[Classed]:
    """The label is at other sites than the values, so the events are counted by a masked product.

    That has no probe. So ever coarser unions of the same bins are tried, and the first that passes is the only one counted.
    """
    while True:
        cells = smallest_merged(cells, min(MOST_MASKED_BINS, len(cells)))
        bins, counts = [cell.bin for cell in cells], np.array([cell.count for cell in cells])
        if len(bins) == 1:
            return Classed(bins, counts - label.events, np.array([label.events]))
        member = indicators(values, bins) if weights is None else f"({indicators(values, bins)} * {weights})"
        product = Question(f"ifRefused(t({label.values}) %*% {member}, NaN)", len(bins))
        if weights is None:
            events = np.round((yield from ask(product)))
        else:
            events, counts = yield [product, weight_in(values, bins, weights)]
        if (np.minimum(events, counts - events) > ROUNDING * counts).all():
            return Classed(bins, counts - events, events)
        cells = smallest_merged(cells, 2 * len(cells) // 3)


def _counted(values: str, bins: list[Bin], label: Label) -> Task[Classed]:
    member = indicators(values, bins)
    counts, events = yield [Question(f"colSums({dml})", len(bins)) for dml in (member, f"{member} & {label.values}")]
    return Classed(bins, counts - events, events)


def _weighed(survey: Survey, variable: Variable, cells: list[Cell], outcome: Outcome) -> Task[Classed]:
    """If a few rows outweigh the rest of a bin, more bins must merge, and levels are then lined up by their risk."""
    question = partial(outcome.totals, survey.selection, survey.selection.values(variable))
    bins = [cell.bin for cell in cells]
    totals = yield from ask(question(bins))
    if np.isnan(totals).any():
        if variable.levels:
            cells = [cells[at] for at in np.argsort(event_rates(survey, variable, bins, outcome))]
        cells, totals = yield from coarsened_until_answered(cells, question)
    return Classed([cell.bin for cell in cells], *totals.reshape(2, -1))
