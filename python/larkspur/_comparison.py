"""Bins in which two cohorts, each with a partition of its own, can both be counted."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from ._bins import Bin, common_bins, indicators
from ._labels import Matrix
from ._makeup import is_swollen, parts_of, pieces_of, rows_in
from ._partition import Cell, count_in
from ._selection import Variable
from ._survey import THRESHOLD, Survey, probe

LEAST_SHARE = 0.1
LEAST_EXPECTED_ROWS = 15
"""That a cohort has no rows on one side of an edge counts only if the other has so large a share there, and the first
would have had so many rows. A thin tail is often empty by chance."""


class Cohort(NamedTuple):
    survey: Survey
    values: str
    cells: list[Cell]


class _Cut(NamedTuple):
    """An edge within a bin, with the rows of the cohort `own` that lie up to it."""

    own: int
    edge: float
    below: float


def shared_bins(cohorts: Sequence[Cohort]) -> tuple[list[Bin], Matrix]:
    """The bins, and a row of counts for each cohort. No count is asked for beyond those of the partitions.

    An edge is kept if both have it, or if one has it and all of the other's rows in that bin lie on one side.
    """
    found = []
    for part in common_bins([cell.bin for cohort in cohorts for cell in cohort.cells]):
        found += _divided(cohorts, part)
    return [part for part, _ in found], np.array([counts for _, counts in found]).T


def terms(counts: Matrix, rows: Matrix) -> Matrix:
    """Each bin's part of the stability index. It is infinite where only one cohort has rows."""
    expected, actual = counts / rows[:, None]
    with np.errstate(divide="ignore"):
        found: Matrix = (actual - expected) * np.log(actual / expected)
    return found


def hidden_shift(cohorts: Sequence[Cohort], bins: Sequence[Bin], counts: Matrix) -> float:
    """How much the index would rise at least, if each bin could be divided at an edge of one cohort."""
    rows, hidden = counts.sum(axis=1), 0.0
    for part, totals in zip(bins, counts.T):
        gains = [0.0]
        for own, edge, below in _cuts(cohorts, part) if totals.all() else ():
            others = _inside(cohorts[1 - own], part)
            fewest = sum(cell.count for cell in others if _top(cell) <= edge)
            most = sum(cell.count for cell in others if cell.bin.is_interval and cell.least <= edge)
            low = np.full(2, below)
            low[1 - own] = np.clip(below / totals[own] * totals[1 - own], fewest, most)
            halves = np.maximum(np.column_stack([low, totals - low]), 1)
            gains.append(terms(halves, rows).sum() - terms(totals[:, None], rows).sum())
        hidden += max(gains)
    return hidden


def shift_within_cells(cohorts: Sequence[Cohort], variable: Variable, bins: Sequence[Bin], counts: Matrix) -> float:
    """How much the index would rise at least, by what each lender alone can count within the large bins."""
    rows, hidden = counts.sum(axis=1), 0.0
    for part, totals in zip(bins, counts.T):
        if (totals / rows).min() >= LEAST_SHARE:
            ways = (_halves_by_lender if part.is_interval else _levels_by_lender)(cohorts, variable, part)
            least = max((_least_index(bounds, rows) for bounds in ways), default=0)
            hidden += max(0, least - terms(totals[:, None], rows).sum())
    return hidden


def _least_index(bounds: Matrix, rows: Matrix) -> float:
    """`bounds` has, for each cohort, the fewest rows that each of some bins may have, and the most."""
    fewest, most = np.maximum(bounds, 1).transpose(1, 0, 2) / rows[:, None]
    low, high = most.min(axis=0), fewest.max(axis=0)
    return float((np.maximum(high - low, 0) * np.log(high / low)).sum())


def _levels_by_lender(cohorts: Sequence[Cohort], variable: Variable, part: Bin) -> Iterator[Matrix]:
    bounds = []
    for cohort in cohorts:
        found = dict.fromkeys(parts_of(Cell(part, 0)), (0.0, 0.0))
        for cell in _inside(cohort, part):
            levels = parts_of(cell)
            if len(levels) == 1:
                found[cell.bin] = cell.count, cell.count
            elif rows := rows_in(cohort.survey, variable, cell):
                found |= dict(zip(levels, zip(*rows)))
            else:
                found |= dict.fromkeys(levels, (0.0, cell.count))
        bounds.append(np.array(list(found.values())).T)
    yield np.array(bounds)


def _halves_by_lender(cohorts: Sequence[Cohort], variable: Variable, part: Bin) -> Iterator[Matrix]:
    def pieces(survey: Survey, cell: Cell) -> list[Cell]:
        is_asked = cell.bin.is_interval and is_swollen(survey, cell) and len(survey.selection.holdings) > 1
        found = pieces_of(survey, variable, cell) if is_asked else [cell]
        return [one for piece in found for one in _bulk_and_strays(piece)]

    sides = [[one for cell in _inside(cohort, part) for one in pieces(cohort.survey, cell)] for cohort in cohorts]
    for edge in {_top(cell) for cells in sides for cell in cells} - {math.inf}:
        bounds = []
        for cells in sides:
            total, fewest = sum(cell.count for cell in cells), sum(cell.count for cell in cells if _top(cell) <= edge)
            most = sum(cell.count for cell in cells if cell.bin.is_interval and cell.least <= edge)
            bounds.append([[fewest, total - most], [most, total - fewest]])
        yield np.array(bounds)


def _bulk_and_strays(cell: Cell) -> list[Cell]:
    """A few rows may stretch a cell far beyond where the rest are known to lie."""
    strays = 2 * (THRESHOLD - 1)
    if cell.bulk is None or cell.pure or cell.count <= strays:
        return [cell]
    return [Cell(Bin(*cell.bulk), cell.count - strays), replace(cell, count=strays)]


def _divided(cohorts: Sequence[Cohort], part: Bin) -> list[tuple[Bin, Matrix]]:
    totals = np.array([count_in(cohort.cells, part) for cohort in cohorts])
    cuts = list(_cuts(cohorts, part)) if totals.all() else []
    divisions = []
    for own, other in ((0, 1), (1, 0)):
        survey, values, _ = cohorts[other]
        least = cohorts[own].survey.rows * max(LEAST_SHARE, LEAST_EXPECTED_ROWS / survey.rows)
        tried = [
            (rows, cut, side)
            for cut in cuts
            for side, rows in enumerate((cut.below, totals[own] - cut.below))
            if cut.own == own and rows >= least
        ]
        if tried:
            bins = [_halves(part, cut.edge)[side] for _, cut, side in tried]
            [found] = survey.answer([probe(indicators(values, bins), len(bins))])
            divisions += [one for one, answer in zip(tried, found) if answer == 0]
    if not divisions:
        return [(part, totals)]
    rows, cut, side = max(divisions, key=lambda one: one[0] / cohorts[one[1].own].survey.rows)
    alone = np.where(np.arange(2) == cut.own, rows, 0)
    return list(zip(_halves(part, cut.edge), (totals - alone, alone) if side else (alone, totals - alone)))


def _cuts(cohorts: Sequence[Cohort], part: Bin) -> Iterator[_Cut]:
    for own, cohort in enumerate(cohorts):
        cells = _inside(cohort, part)
        for edge in map(_top, cells):
            if part.lower < edge < part.upper:
                yield _Cut(own, edge, sum(cell.count for cell in cells if _top(cell) <= edge))


def _inside(cohort: Cohort, part: Bin) -> list[Cell]:
    return [cell for cell in cohort.cells if cell.bin.overlaps(part)]


def _top(cell: Cell) -> float:
    """Missing cells go with the top of a bin."""
    return cell.most if cell.bin.is_interval and not cell.bin.missing else math.inf


def _halves(part: Bin, edge: float) -> tuple[Bin, Bin]:
    return Bin(part.lower, edge), replace(part, lower=edge)
