"""Quantiles from a partition's counts."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from ._partition import Cell, partition
from ._survey import Survey, Task

MARGIN = 1e-4
"""A quantile that falls this near to the edge of a bin may rest on a row beyond it."""


class Quantile(NamedTuple):
    """The quantile of the pooled rows is from `lower` to `upper`. Between them lies a `resolution` of the rows."""

    value: float
    lower: float
    upper: float
    resolution: float


def partition_near(survey: Survey, values: str, shares: Sequence[float]) -> Task[list[Cell]]:
    """Divides only around the shares, and at the top, where missing cells that are too few to count may lie."""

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
    rank = share * (ends[-1] - 1)
    ranks = math.floor(share * (ends[-1] - most_missing - 1)), rank, math.ceil(rank)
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
