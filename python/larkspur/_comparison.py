"""How much of a shift between two cohorts the bins that they share may hide."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from ._bins import ONLY_MISSING, Bin, Cell
from ._labels import Matrix

THRESHOLD = 50
"""The fewest rows that a site releases anything about. Its owner may ask for more."""

LEAST_SHARE = 0.1
"""Of both cohorts, in a bin that psi.dml asks each lender about."""


class Cohort(NamedTuple):
    """`makeup` has each lender's own pieces in place of the large cells, or bounds on the rows of each of their levels."""

    cells: list[Cell]
    makeup: list[Cell]


class _Cut(NamedTuple):
    """An edge within a bin, with the rows of the cohort `own` that lie up to it."""

    own: int
    edge: float
    below: float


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


def shift_within_cells(cohorts: Sequence[Cohort], bins: Sequence[Bin], counts: Matrix) -> float:
    """How much the index would rise at least, by what each lender alone can count within the large bins."""
    rows, hidden = counts.sum(axis=1), 0.0
    for part, totals in zip(bins, counts.T):
        if (totals / rows).min() >= LEAST_SHARE:
            ways = (_halves_by_lender if part.is_interval else _levels_by_lender)(cohorts, part)
            least = max((_least_index(bounds, rows) for bounds in ways), default=0)
            hidden += max(0, least - terms(totals[:, None], rows).sum())
    return hidden


def _least_index(bounds: Matrix, rows: Matrix) -> float:
    """`bounds` has, for each cohort, the fewest rows that each of some bins may have, and the most."""
    fewest, most = np.maximum(bounds, 1).transpose(1, 0, 2) / rows[:, None]
    low, high = most.min(axis=0), fewest.max(axis=0)
    return float((np.maximum(high - low, 0) * np.log(high / low)).sum())


def _levels_by_lender(cohorts: Sequence[Cohort], part: Bin) -> Iterator[Matrix]:
    levels = [Bin(codes=(code,)) for code in part.codes] + [ONLY_MISSING] * part.missing
    bounds = [{cell.bin: (cell.count, cell.events) for cell in cohort.makeup} for cohort in cohorts]
    yield np.array([np.array([own.get(level, (0, 0)) for level in levels]).T for own in bounds])


def _halves_by_lender(cohorts: Sequence[Cohort], part: Bin) -> Iterator[Matrix]:
    inside = [[piece for piece in cohort.makeup if piece.bin.overlaps(part)] for cohort in cohorts]
    sides = [[one for piece in pieces for one in _bulk_and_strays(piece)] for pieces in inside]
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
    if cell.bulk is None or cell.pure or not cell.bin.is_interval or cell.count <= strays:
        return [cell]
    return [Cell(Bin(*cell.bulk), cell.count - strays), replace(cell, count=strays)]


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
