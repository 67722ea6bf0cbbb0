"""Merges a partition's bins until every site will count each class of rows in each of them."""

from collections.abc import Callable, Sequence
from itertools import combinations

import numpy as np

from ._bins import ONLY_MISSING, Bin, equal_shares, in_order, indicators, union
from ._labels import Matrix
from ._partition import MOST_PARTS, Cell, Run, finest_runs, joined
from ._risk import Outcome, event_rates
from ._selection import Variable
from ._survey import Survey, Task, probe, together

MOST_CUTS = 128
MOST_PARTS_OF_LEVELS = 24
LEVELS_IN_A_QUESTION = 2000

FOR_EACH_BIN = 0.01
"""Keeps levels apart whose estimated rates are equal."""


def merged_for(survey: Survey, variable: Variable, cells: Sequence[Cell], outcome: Outcome) -> Task[list[Bin]]:
    """An interval merges with those beside it. A level, or the missing cells, join the bin that is nearest in risk."""
    merger = Merger(survey, survey.selection.values(variable), outcome.classes(survey.selection))
    intervals = [cell for cell in cells if cell.bin.is_interval]
    bins = (yield from merger.of_runs(intervals)) if intervals else []
    bins += [cell.bin for cell in cells[len(intervals) :]]
    if len(intervals) == len(cells) or (yield from merger.lawful(bins)).all():
        return bins
    if len(bins) <= 2:
        return [union(bins)]
    rates = event_rates(survey, variable, bins, outcome)
    if intervals:
        return (yield from _with_missing_joined(merger, bins[:-1], rates[:-1], rates[-1]))
    order = np.argsort(rates, kind="stable")
    return in_order((yield from _by_risk(merger, [cells[at] for at in order], rates[order])))


def smallest_merged(cells: Sequence[Cell], most: int) -> list[Cell]:
    """Merges the smallest bin with its smaller neighbour, until there are only so many."""
    cells = list(cells)
    while len(cells) > most:
        smallest = min(range(len(cells)), key=lambda at: cells[at].count)
        pairs = [slice(at, at + 2) for at in (smallest - 1, smallest) if 0 <= at < len(cells) - 1]
        pair = min(pairs, key=lambda pair: cells[pair.start].count + cells[pair.start + 1].count)
        cells[pair] = [joined(cells[pair])]
    return cells


def _with_missing_joined(merger: "Merger", intervals: list[Bin], rates: Matrix, missing: float) -> Task[list[Bin]]:
    lawful = yield from merger.lawful([union([part, ONLY_MISSING]) for part in intervals])
    if not lawful.any():
        return [union([*intervals, ONLY_MISSING])]
    host = np.where(lawful, abs(rates - missing), np.inf).argmin()
    return [union([part, ONLY_MISSING]) if at == host else part for at, part in enumerate(intervals)]


def _by_risk(merger: "Merger", cells: Sequence[Cell], rates: Matrix) -> Task[list[Bin]]:
    """Cuts levels that are in the order of their rates into the lawful runs that tell the most about the label."""
    counts = np.array([cell.count for cell in cells])

    def log_likelihood(run: Run) -> float:
        rows = counts[slice(*run)]
        rate = rows @ rates[slice(*run)] / rows.sum()
        return float(rows.sum() * (rate * np.log(rate) + (1 - rate) * np.log(1 - rate))) + FOR_EACH_BIN

    starts = [group.start for group in equal_shares(counts.tolist(), MOST_PARTS_OF_LEVELS)] + [len(cells)]
    pieces = yield from merger.best_runs(cells, starts, list(combinations(starts, 2)), log_likelihood)
    if len(pieces) == 1 or len(cells) <= MOST_PARTS_OF_LEVELS:
        return [joined(cells[start:end]).bin for start, end in pieces]
    finer = yield from together(_by_risk(merger, cells[start:end], rates[start:end]) for start, end in pieces)
    return [part for bins in finer for part in bins]


class Merger:
    """`classes` has DML for each class of rows. A bin is lawful if it has some of each, which all sites count."""

    def __init__(self, survey: Survey, values: str, classes: Sequence[str]) -> None:
        self._values = values
        self._classes = classes
        self._least_bin = survey.least_bin * len(classes)

    def of_runs(self, cells: Sequence[Cell]) -> Task[list[Bin]]:
        """The finest lawful unions of adjacent cells."""
        if len(cells) == 1 or sum(cell.count for cell in cells) < 2 * self._least_bin:
            return [union(cell.bin for cell in cells)]
        starts = [group.start for group in equal_shares([cell.count for cell in cells], MOST_PARTS)] + [len(cells)]
        pieces = yield from self.best_runs(cells, starts, list(combinations(starts, 2)))
        if len(pieces) == 1 and len(cells) > MOST_PARTS:
            # Where events are scarce, the only place to cut may lie between those that were tried.
            cuts = [group.start for group in equal_shares([cell.count for cell in cells], MOST_CUTS)][1:]
            halves = [run for cut in cuts for run in ((0, cut), (cut, len(cells)))]
            pieces = yield from self.best_runs(cells, range(len(cells) + 1), halves)
        if len(pieces) == 1:
            return [union(cell.bin for cell in cells)]
        finer = yield from together(self.of_runs(cells[start:end]) for start, end in pieces)
        return [part for bins in finer for part in bins]

    def lawful(self, bins: list[Bin]) -> Task[Matrix]:
        size = max(1, LEVELS_IN_A_QUESTION // max(1, *(len(part.codes) for part in bins)))
        groups = [bins[start : start + size] for start in range(0, len(bins), size)]
        members = [(indicators(self._values, group), len(group)) for group in groups]
        found = yield [probe(f"{member} & {rows}", width) for rows in self._classes for member, width in members]
        each: Matrix = (np.concatenate(found).reshape(-1, len(bins)) == 1).all(axis=0)
        return each

    def best_runs(
        self, cells: Sequence[Cell], cuts: Sequence[int], runs: list[Run], worth: Callable[[Run], float] = lambda _: 1
    ) -> Task[list[Run]]:
        found = yield from self.lawful([union(cell.bin for cell in cells[start:end]) for start, end in runs])
        return finest_runs(cuts, {run for run, lawful in zip(runs, found, strict=True) if lawful}, worth)
