"""A partition's bins under sample weights. Rows decide which bins a site accepts, and weights their sizes."""

from collections.abc import Callable, Sequence
from itertools import compress

import numpy as np

from ._bins import ONLY_MISSING, Bin, indicators
from ._labels import Matrix
from ._merging import Merger, smallest_merged
from ._partition import Cell, count_in, joined, with_rare_pooled
from ._survey import Question, Survey, Task, ask, probe


def without_weightless(values: str, cells: Sequence[Cell], weights: str) -> Task[list[Cell]]:
    """Leaves out the levels, and the missing cells, whose rows all weigh 0. The fit has then never seen them."""
    found = yield from ask(probe(f"{indicators(values, [cell.bin for cell in cells])} & {weights} > 0", len(cells)))
    kept = [cell for cell, answer in zip(cells, found, strict=True) if cell.bin.is_interval or answer != 0]
    return kept or list(cells)


def with_enough_weighted_rows(survey: Survey, values: str, cells: Sequence[Cell], weights: str) -> Task[list[Cell]]:
    """Merges the cells in which some lender has only a few rows that weigh more than 0."""
    cells = yield from without_weightless(values, cells, weights)
    merger, bins = Merger(survey, values, [f"({weights} > 0)"]), [cell.bin for cell in cells]
    lawful = yield from merger.lawful(bins)
    if lawful.all():
        return cells
    if not bins[0].is_interval:
        common, rare = list(compress(bins, lawful)), list(compress(bins, np.logical_not(lawful)))
        bins = yield from with_rare_pooled(common, rare, merger.lawful)
    elif bins[-1] == ONLY_MISSING and lawful[-1]:
        bins = [*(yield from merger.of_runs(cells[:-1])), ONLY_MISSING]
    else:
        bins = yield from merger.of_runs([*cells[:-2], joined(cells[-2:])] if bins[-1] == ONLY_MISSING else cells)
    unchanged = {cell.bin: cell for cell in cells}
    return [unchanged.get(part) or Cell(part, count_in(cells, part)) for part in bins]


def weighed(survey: Survey, values: str, cells: Sequence[Cell], weights: str) -> Task[list[Cell]]:
    """In place of its count, each cell has its share of the weight times the cohort's rows."""

    def question(bins: Sequence[Bin]) -> Question:
        return weight_in(values, bins, weights)

    cells = yield from with_enough_weighted_rows(survey, values, cells, weights)
    cells, totals = yield from coarsened_until_answered(cells, question)
    shares = totals / totals.sum() if len(cells) > 1 else np.ones(1)
    return [cell.scaled_to(share * survey.rows) for cell, share in zip(cells, shares, strict=True)]


def weight_in(values: str, bins: Sequence[Bin], weights: str) -> Question:
    return Question(f"ifRefused(colSums({indicators(values, bins)} * {weights}), NaN)", len(bins))


def coarsened_until_answered(
    cells: Sequence[Cell], question: Callable[[Sequence[Bin]], Question]
) -> Task[tuple[list[Cell], Matrix]]:
    """No probe tells whether one or two rows outweigh the rest of a bin.

    So a site answers for all bins or for none, and after a refusal they are merged to two thirds as many. The answer is
    NaN only if one bin is left.
    """
    while np.isnan(answer := (yield from ask(question([cell.bin for cell in cells])))).any() and len(cells) > 1:
        cells = smallest_merged(cells, 2 * len(cells) // 3)
    return list(cells), answer
