"""What a cell of a partition is made of, where one lender's few rows keep it from being divided for all.

Each lender counts the parts of which it has enough, with those of which it has few thrown in with one of them. A part
is only ever divided further, so at each lender any two counts still differ by no rows or by enough.
"""

import math
from collections.abc import Callable
from typing import NamedTuple, TypeVar

import numpy as np

from ._bins import ONLY_MISSING, Bin, indicators, union
from ._labels import Matrix
from ._partition import FINEST_SHARE, Cell, divided
from ._selection import Variable
from ._survey import JOBS_AT_ONCE, THRESHOLD, Question, Survey, probe, together

T = TypeVar("T")


class Rows(NamedTuple):
    """Bounds on the cohort's rows in each part."""

    fewest: Matrix
    most: Matrix


def parts_of(cell: Cell) -> list[Bin]:
    """Its levels, or its mode and what lies under and over that, or its numbers. Then its missing cells."""
    whole = cell.bin
    parts = [Bin(whole.lower, whole.upper)]
    if cell.mode is not None:
        just_under = math.nextafter(cell.mode, -math.inf)
        parts = [Bin(just_under, cell.mode), Bin(whole.lower, just_under), Bin(cell.mode, whole.upper)]
    levels = [Bin(codes=(code,)) for code in whole.codes]
    return levels + [part for part in parts if part.is_interval] + [ONLY_MISSING] * whole.missing


def is_swollen(survey: Survey, cell: Cell) -> bool:
    """Whether it would have been divided, had the lenders' values been alike."""
    return not cell.pure and cell.count > 3 * max(survey.least_bin, FINEST_SHARE * survey.rows)


def rows_in(survey: Survey, variable: Variable, cell: Cell) -> Rows | None:
    """For each of `parts_of` the cell. None if the lenders cannot be asked one by one."""

    def bounds(own: Survey) -> Rows:
        few, counted = _counted(own, variable, cell)
        fewest, most = few * 1.0, few * (THRESHOLD - 1.0)
        for order, (at, part) in enumerate(counted.items()):
            taken_in = 0 if order else few.sum()
            fewest[at], most[at] = max(part.count - taken_in * (THRESHOLD - 1), THRESHOLD), part.count - taken_in
        return Rows(fewest, most)

    found = _by_lender(survey, variable, bounds)
    return Rows(*np.sum(found, axis=0)) if found else None


def pieces_of(survey: Survey, variable: Variable, cell: Cell) -> list[Cell]:
    """Each lender's own division of an interval, so the pieces overlap. If they cannot be asked, the cell."""
    parts = parts_of(cell)

    def pieces(own: Survey) -> list[Cell]:
        values, whole, tasks = own.selection.values(variable), [], []
        for at, part in _counted(own, variable, cell)[1].items():
            if at == 0 and cell.mode is not None:
                whole.append(Cell(parts[0], part.count, cell.mode, pure=True))
            elif parts[at] == ONLY_MISSING:
                whole.append(Cell(ONLY_MISSING, part.count))
            else:
                tasks.append(divided(own, values, part, lambda piece, *_: piece.count > 0.04 * survey.rows))
        return whole + [piece for some in own.run(together(tasks)) for piece in some]

    return [piece for some in _by_lender(survey, variable, pieces) for piece in some] or [cell]


def lenders_of(survey: Survey, variable: Variable) -> list[Survey]:
    """The cohort at each lender, the largest first. Empty if the lenders cannot be asked one by one."""
    selection = survey.selection
    sites = selection.sites(variable)
    holders = [held.site for held in sorted(selection.holdings, key=lambda held: -held.rows) if held.rows > 0]
    if selection.is_filtered_elsewhere(variable):
        return []
    if len(sites) == 1 or (len(holders) == 1 and holders[0] in sites):
        return [survey]
    if sites != {held.site for held in selection.holdings}:
        return []
    cohort = "" if selection.where is None else f" and ({selection.where})"
    return [Survey(survey.snapshot, selection.dataset.name, f"site({site!r}){cohort}") for site in holders]


def _by_lender(survey: Survey, variable: Variable, ask: Callable[[Survey], T]) -> list[T]:
    lenders = lenders_of(survey, variable)
    if len(lenders) == 1:
        return [ask(*lenders)]
    with survey.snapshot.side_by_side(JOBS_AT_ONCE) as threads:
        return list(threads.map(ask, lenders))


def _counted(own: Survey, variable: Variable, cell: Cell) -> tuple[Matrix, dict[int, Cell]]:
    """Which parts have few rows at one site, and by position those that have enough. The first takes in the few."""
    values, parts = own.selection.values(variable), parts_of(cell)
    [found] = own.answer([probe(indicators(values, parts), len(parts))])
    few, enough = np.isnan(found), np.flatnonzero(found == 1).tolist()
    if not enough:
        return few, {}
    bins = [parts[at] for at in enough]
    bins[0] = union([bins[0], *(parts[at] for at in np.flatnonzero(few))])
    [counts] = own.answer([Question(f"colSums({indicators(values, bins)})", len(bins))])
    return few, {at: Cell(part, count) for at, part, count in zip(enough, bins, counts)}
