"""Quantiles from a partition's counts."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from ._partition import FINEST_SHARE, Cell, partition
from ._selection import Variable
from ._survey import Survey, Task, probe

MARGIN = 1e-4
"""A quantile that falls this near to the edge of a bin may rest on a row beyond it."""


class Quantile(NamedTuple):
    """The quantile of the pooled rows is from `lower` to `upper`. Between them lies a `resolution` of the rows."""

    value: float
    lower: float
    upper: float
    resolution: float


def partition_near(survey: Survey, variable: Variable, shares: Sequence[float]) -> Task[list[Cell]]:
    """Divides only around the shares, and at the top, where missing cells that are too few to count may lie.

    They may be few at one lender and many at another. They then swell the top bin, and must not be ranked as high values.
    """
    values = survey.selection.values(variable)
    cells = yield from _divided_near(survey, values, shares)
    top, usual = cells[-1], 1.5 * max(survey.least_bin, FINEST_SHARE * survey.rows)
    is_swollen = top.bin.is_interval and top.bin.missing and top.mode is None and top.count > 2 * usual
    if not (is_swollen and len(cells) > 1 and _often_missing_somewhere(survey, variable)):
        return cells
    absent = top.count - usual
    cells = yield from _divided_near(survey, values, [share * (1 - absent / survey.rows) for share in shares])
    return [*cells[:-1], replace(cells[-1], absent=absent)]


def _often_missing_somewhere(survey: Survey, variable: Variable) -> bool:
    """Asks each lender for a bit. Its count, beside that of the top bin, could give away a few rows."""
    selection = survey.selection
    if len(selection.holdings) == 1 or selection.sites(variable) != {held.site for held in selection.holdings}:
        return False
    for held in sorted(selection.holdings, key=lambda held: -held.rows):
        where = f"site({held.site!r})" + ("" if selection.where is None else f" and ({selection.where})")
        own = Survey(survey.snapshot, selection.dataset.name, where, variable)
        if own.answer([probe(f"is.nan({own.selection.values(variable)})", 1)])[0] == 1:
            return True
    return False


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
    rank = share * (ends[-1] - cells[-1].absent - 1)
    ranks = math.floor(share * (ends[-1] - most_missing - 1)), rank, math.ceil(share * (ends[-1] - 1))
    first, middle, last = (int(np.searchsorted(ends, at, side="right")) for at in ranks)
    lower = cells[first].mode if cells[first].pure else cells[first].bin.lower
    upper = cells[last].mode if cells[last].pure else cells[last].bin.upper
    spanned = 0 if lower == upper else sum(cell.count for cell in cells[first : last + 1])
    position = 1 - (ends[middle] - rank) / cells[middle].count
    return Quantile(_within(cells[middle], position), lower, upper, spanned / ends[-1])


def _within(cell: Cell, position: float) -> float:
    """NaN in an open-ended bin, where nothing says how far from its one edge the value lies."""
    if cell.mode is not None:
        return cell.mode
    if math.isinf(cell.bin.upper - cell.bin.lower):
        return math.nan
    return cell.least + position * (cell.most - cell.least)
