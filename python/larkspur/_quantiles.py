"""Quantiles from a partition's counts."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from ._makeup import is_swollen, pieces_of, rows_in
from ._partition import Cell, count_in, partition
from ._selection import Variable
from ._survey import THRESHOLD, Survey, Task
from ._weighting import weighed

MARGIN = 1e-4
"""A quantile that falls this near to the edge of a bin may rest on a row beyond it."""

LARGE_SHARE = 0.1


class Quantile(NamedTuple):
    """The quantile of the pooled rows is from `lower` to `upper`. Between them lies a `resolution` of the rows."""

    value: float
    lower: float
    upper: float
    resolution: float


def partition_near(
    survey: Survey, variable: Variable, shares: Sequence[float], weights: str | None = None
) -> Task[list[Cell]]:
    """Divides only around the shares, and at the top, where missing cells that are too few to count may lie.

    What is few at one lender may be many at another, and swell a bin. Missing cells must not then be ranked as high
    values, nor other values be taken for the bin's mode. Under `weights` no count tells where a share lies, so all
    is divided, and the cells are weighed.
    """
    values = survey.selection.values(variable)
    cells = yield from _divided_near(survey, values, shares) if weights is None else partition(survey, values, {})
    top, several = cells[-1], len(survey.selection.holdings) > 1
    is_told = len(cells) > 1 or top.mode is not None or is_swollen(survey, top)
    if several and top.bin.is_interval and top.bin.missing and is_told and _is_large(survey, top):
        rows = rows_in(survey, variable, top)
        if rows and (absent := float(rows.fewest[-1])) >= THRESHOLD:
            if weights is None:
                present = 1 - absent / survey.rows
                cells = yield from _divided_near(survey, values, [share * present for share in shares])
            cells[-1] = replace(cells[-1], absent=absent)
    sized = list(cells) if weights is None else (yield from weighed(survey, values, cells, weights))
    intervals = [cell for cell in sized if cell.bin.is_interval]
    for at in sorted({_place(intervals, share)[0] for share in shares}) if several and intervals else ():
        cell = sized[at].scaled_to(count_in(cells, sized[at].bin))
        if is_swollen(survey, cell) or (cell.mode is not None and _is_large(survey, cell)):
            sized[at] = replace(cell, pieces=tuple(pieces_of(survey, variable, cell))).scaled_to(sized[at].count)
    return sized


def _is_large(survey: Survey, cell: Cell) -> bool:
    return is_swollen(survey, cell) or (not cell.pure and cell.count > LARGE_SHARE * survey.rows)


def _divided_near(survey: Survey, values: str, shares: Sequence[float]) -> Task[list[Cell]]:
    def wanted(cell: Cell, start: float, end: float) -> bool:
        return cell.bin.missing or any(start - MARGIN <= share <= end + MARGIN for share in shares)

    return partition(survey, values, {}, wanted)


def quantile(cells: Sequence[Cell], share: float) -> Quantile:
    """As pandas defines it, between the two nearest values that are not missing."""
    cells = [cell for cell in cells if cell.bin.is_interval]
    if not cells:
        return Quantile(math.nan, math.nan, math.nan, math.nan)
    ends = np.cumsum([cell.count for cell in cells])
    most_missing = cells[-1].count if cells[-1].bin.missing else 0
    ranks = math.floor(share * (ends[-1] - most_missing - 1)), math.ceil(share * (ends[-1] - 1))
    first, last = (int(np.searchsorted(ends, at, side="right")) for at in ranks)
    lower = cells[first].mode if cells[first].pure else cells[first].bin.lower
    upper = cells[last].mode if cells[last].pure else cells[last].bin.upper
    spanned = 0 if lower == upper else sum(cell.count for cell in cells[first : last + 1])
    middle, rank = _place(cells, share)
    return Quantile(_within(cells[middle], rank), lower, upper, spanned / ends[-1])


def _place(intervals: Sequence[Cell], share: float) -> tuple[int, float]:
    """The cell in which a quantile is estimated to lie, and how many of its rows come before."""
    ends = np.cumsum([cell.count for cell in intervals])
    rank = share * max(ends[-1] - intervals[-1].absent - 1, 0)
    at = int(np.searchsorted(ends, rank, side="right"))
    return at, rank - (ends[at] - intervals[at].count)


def _within(cell: Cell, rank: float) -> float:
    """NaN in an open-ended bin, where nothing says how far from its one edge the value lies."""
    if pieces := [piece for piece in cell.pieces if piece.bin.is_interval]:
        return _among(pieces, rank)
    if cell.mode is not None:
        return cell.mode
    if math.isinf(cell.bin.upper - cell.bin.lower):
        return math.nan
    return cell.least + rank / cell.count * (cell.most - cell.least)


def _among(pieces: Sequence[Cell], rank: float) -> float:
    """NaN unless it makes little difference whether the rows of open-ended pieces lie at their edge or far beyond."""
    counts = np.array([piece.count for piece in pieces])
    near = np.array([(one.least, one.most) if one.mode is None else (one.mode, one.mode) for one in pieces])
    is_open = np.array([one.mode is None and math.isinf(one.bin.upper - one.bin.lower) for one in pieces])
    lower, upper = np.array([(piece.bin.lower, piece.bin.upper) for piece in pieces]).T
    least, most = near[~is_open].T
    if not least.size:
        return math.nan

    def before(value: float) -> float:
        width = np.where(most > least, most - least, 1)
        closed = counts[~is_open] @ np.where(value >= most, 1, np.maximum(value - least, 0) / width)
        return float(closed + counts[is_open & (lower == -math.inf)].sum())

    knots = np.unique([least, most])
    steps = np.column_stack([np.nextafter(knots, -math.inf), knots]).ravel()
    ends = np.array([before(step) for step in steps])
    rank = min(rank, counts.sum() - 1)
    at = int(np.searchsorted(ends, rank, side="right"))
    if at in (0, len(ends)):
        return math.nan
    value = steps[at] if at % 2 else np.interp(rank, ends[at - 1 : at + 1], steps[at - 1 : at + 1])
    unplaced = counts[is_open & (lower < value) & (value < upper)].sum()
    return float(value) if unplaced <= LARGE_SHARE * counts.sum() else math.nan
