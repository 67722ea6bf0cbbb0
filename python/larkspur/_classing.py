"""Merges a partition's bins until every site will count both the events and the non-events in each."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import combinations
from typing import Any

import numpy as np

from . import _dml, errors
from ._bins import ONLY_MISSING, Bin, Bins, equal_shares, grouped, indicators, union
from ._coding import OTHER
from ._labels import Matrix
from ._partition import MOST_PARTS, Cell, Run, finest_runs, partition, with_rare_pooled
from ._selection import Variable
from ._survey import Question, Survey, Task, ask, probe, together

MOST_CUTS = 128
MOST_MASKED_BINS = 20
LEVELS_IN_A_QUESTION = 2000


@dataclass(frozen=True)
class Label:
    """`values` names a 0/1 column in the script, which is 1 for the second of the `classes`."""

    name: str
    values: str
    classes: list[Any]
    events: float
    sites: frozenset[str]


@dataclass(frozen=True)
class Classed:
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
    return Label(name, values, list(classes), events, survey.selection.sites(variable))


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


def classed(survey: Survey, values: str, cells: Sequence[Cell], label: Label) -> Task[Classed]:
    """The finest such bins. Like the partition, they do not depend on how many the caller wants."""
    bins = yield from merged_for(survey, values, cells, label.values)
    member = indicators(values, bins)
    counts, events = yield [Question(f"colSums({dml})", len(bins)) for dml in (member, f"{member} & {label.values}")]
    return Classed(bins, counts - events, events)


def classed_across_sites(values: str, cells: Sequence[Cell], label: Label) -> Task[Classed]:
    """The label is at other sites than the values, so the events are counted by a masked product.

    That has no probe. So ever coarser unions of the same bins are tried, and the first that passes is the only one counted.
    """
    while True:
        cells = _smallest_merged(cells, min(MOST_MASKED_BINS, len(cells)))
        bins, counts = [cell.bin for cell in cells], np.array([cell.count for cell in cells])
        if len(bins) == 1:
            return Classed(bins, counts - label.events, np.array([label.events]))
        product = f"t({label.values}) %*% {indicators(values, bins)}"
        events = np.round((yield from ask(Question(f"ifRefused({product}, NaN)", len(bins)))))
        if ((events > 0) & (events < counts)).all():
            return Classed(bins, counts - events, events)
        cells = _smallest_merged(cells, 2 * len(cells) // 3)


def merged_for(survey: Survey, values: str, cells: Sequence[Cell], flag: str) -> Task[list[Bin]]:
    """Bins in which the rows with a 0/1 flag, and those without, may both be counted."""
    return _Merger(survey, values, flag).merge(cells)


def classed_variable(survey: Survey, variable: Variable, label: Label) -> Task[Classed]:
    values = survey.selection.values(variable)
    cells = yield from partition(survey, values, variable.levels)
    if survey.selection.sites(variable) != label.sites:
        return (yield from classed_across_sites(values, cells, label))
    return (yield from classed(survey, values, cells, label))


def _smallest_merged(cells: Sequence[Cell], most: int) -> list[Cell]:
    """Merges the smallest bin with its smaller neighbour, until there are only so many."""
    cells = list(cells)
    while len(cells) > most:
        smallest = min(range(len(cells)), key=lambda at: cells[at].count)
        pairs = [slice(at, at + 2) for at in (smallest - 1, smallest) if 0 <= at < len(cells) - 1]
        pair = min(pairs, key=lambda pair: sum(cell.count for cell in cells[pair]))
        cells[pair] = [Cell(union(cell.bin for cell in cells[pair]), sum(cell.count for cell in cells[pair]))]
    return cells


class _Merger:
    def __init__(self, survey: Survey, values: str, label: str) -> None:
        self._values = values
        self._label = label
        self._least_bin = survey.least_bin

    def merge(self, cells: Sequence[Cell]) -> Task[list[Bin]]:
        if not any(cell.bin.is_interval for cell in cells):
            return (yield from self._of_levels(cells))
        if cells[-1].bin == ONLY_MISSING:
            if (yield from self._lawful([ONLY_MISSING, union(cell.bin for cell in cells[:-1])])).all():
                return [*(yield from self._of_runs(cells[:-1])), ONLY_MISSING]
            cells = [*cells[:-2], Cell(union(cell.bin for cell in cells[-2:]), cells[-2].count + cells[-1].count)]
        return (yield from self._of_runs(cells))

    def _of_levels(self, cells: Sequence[Cell]) -> Task[list[Bin]]:
        """Rare levels merge with the rare ones beside them, which suits grades. Failing that, with a small common one."""
        found = yield from self._lawful([cell.bin for cell in cells])
        rare = [cell for cell, lawful in zip(cells, found) if not lawful]
        common = [cell for cell, lawful in zip(cells, found) if lawful]
        bins = [cell.bin for cell in sorted(common, key=lambda cell: cell.count)]
        pools = (yield from self._of_runs(rare)) if rare else []
        bins = bins + pools if len(pools) > 1 else (yield from with_rare_pooled(bins, pools, self._lawful))
        return sorted(bins, key=lambda part: min(part.codes, default=np.inf))

    def _of_runs(self, cells: Sequence[Cell]) -> Task[list[Bin]]:
        if len(cells) == 1 or sum(cell.count for cell in cells) < 4 * self._least_bin:
            return [union(cell.bin for cell in cells)]
        starts = [group.start for group in equal_shares([cell.count for cell in cells], MOST_PARTS)] + [len(cells)]
        pieces = yield from self._finest(cells, starts, list(combinations(starts, 2)))
        if len(pieces) == 1 and len(cells) > MOST_PARTS:
            # Where events are scarce, the only place to cut may lie between those that were tried.
            cuts = [group.start for group in equal_shares([cell.count for cell in cells], MOST_CUTS)][1:]
            halves = [run for cut in cuts for run in ((0, cut), (cut, len(cells)))]
            pieces = yield from self._finest(cells, range(len(cells) + 1), halves)
        if len(pieces) == 1:
            return [union(cell.bin for cell in cells)]
        finer = yield from together(self._of_runs(cells[start:end]) for start, end in pieces)
        return [part for bins in finer for part in bins]

    def _finest(self, cells: Sequence[Cell], cuts: Sequence[int], runs: list[Run]) -> Task[list[Run]]:
        found = yield from self._lawful([union(cell.bin for cell in cells[start:end]) for start, end in runs])
        return finest_runs(cuts, {run for run, lawful in zip(runs, found) if lawful})

    def _lawful(self, bins: list[Bin]) -> Task[Matrix]:
        """A bin needs rows of both classes, since a weight of evidence is their ratio."""
        size = max(1, LEVELS_IN_A_QUESTION // max(1, *(len(part.codes) for part in bins)))
        groups = [bins[start : start + size] for start in range(0, len(bins), size)]
        sides = self._label, f"(!{self._label})"
        found = yield [probe(f"{indicators(self._values, g)} & {side}", len(g)) for side in sides for g in groups]
        both: Matrix = (np.concatenate(found).reshape(2, -1) == 1).all(axis=0)
        return both
