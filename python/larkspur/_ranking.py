"""AUC and KS from binned counts: an estimate of each, and bounds that are certain to hold the pooled rows' own."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from . import _dml, errors
from ._bins import indicators
from ._classing import Classed, Label
from ._labels import Matrix
from ._partition import Cell
from ._survey import Question, Survey, Task, ask

POSITIONS = (np.arange(200) + 0.5) / 200


class Bounded(NamedTuple):
    value: float
    bounds: tuple[float, float]


class Concordance(NamedTuple):
    """For each bin, the chance that an event in it outranks a non-event in it, with a tie as a half."""

    estimate: Matrix
    least: Matrix
    most: Matrix


def concordance(survey: Survey, scores: str, cells: Sequence[Cell], fine: Classed, label: Label) -> Task[Concordance]:
    """By Mann and Whitney it follows from the mean rank of the bin's events, which is one sum over all of them.

    A rank is interpolated within the partition's cells, which are finer than the bins, so it is off by at most a cell.
    Where a bin is a few tied scores, that sum would tell how the events divide among them, and is not asked for.
    """
    inside = [[cell for cell in cells if cell.bin.overlaps(part)] for part in fine.bins]
    tied = np.array([len(own) == 1 and own[0].pure for own in inside])
    asked = np.array([len(cells) > 2 and (len(own) > 3 or all(cell.mode is None for cell in own)) for own in inside])
    of_all, of_events = np.full((2, len(fine.bins)), np.nan)
    if asked.any():
        member = indicators(scores, [part for part, wanted in zip(fine.bins, asked) if wanted])
        rank = survey.selection.define((yield from _rank_dml(scores, cells)))
        sums = f"colSums({member} * {rank})", f"t({label.values}) %*% ({member} * {rank})"
        of_all[asked], of_events[asked] = yield [Question(f"ifRefused({dml}, NaN)", int(asked.sum())) for dml in sums]
    if len(inside) == 1 and not tied[0] and np.isnan(of_events + of_all)[0]:
        raise errors.TooFewRows(
            f"some lender has too few rows of each class of '{label.name}' to tell how the scores rank them",
            "Widen `where`. `cross_validate` scores every row out of fold, and so has more rows than a test fold.",
        )

    mean_ranks = np.array([of_events / fine.events, (of_all - of_events) / fine.non_events])
    middle = 1 + np.cumsum(fine.counts) - fine.counts / 2
    others = np.array([fine.non_events, -fine.events])
    by_class = 0.5 + (mean_ranks - middle) / others
    slack = np.array([max(cell.count for cell in own) for own in inside]) / abs(others)
    least = np.where(tied, 0.5, np.fmax(0, (by_class - slack).max(axis=0)))
    most = np.where(tied, 0.5, np.fmin(1, (by_class + slack).min(axis=0)))
    estimate = 0.5 + np.nan_to_num(mean_ranks[0] - mean_ranks[1]) / fine.counts
    return Concordance(np.clip(estimate, least, most), least, most)


def auc(fine: Classed, within: Concordance) -> Bounded:
    events, non_events = _shares(fine)
    value, least, most = (float(events @ (np.cumsum(non_events) - non_events * (1 - chance))) for chance in within)
    return Bounded(value, (least, most))


def ks(fine: Classed, within: Concordance) -> Bounded:
    """The gap between the two classes' distributions is exact at the edges, and is estimated between them."""
    events, non_events = _shares(fine)
    gaps = np.cumsum(non_events - events)
    least = float(abs(gaps).max())
    most = float(np.where(within.least == within.most, 0, np.maximum(gaps + events, non_events - gaps)).max())
    rates = np.array([_rates_within(*pair) for pair in zip(fine.events / fine.counts, within.estimate)])
    steps = ((1 - rates) / fine.non_events.sum() - rates / fine.events.sum()) * fine.counts[:, None] / len(POSITIONS)
    most = max(least, most)
    return Bounded(float(np.clip(abs(np.cumsum(steps)).max(), least, most)), (least, most))


def _shares(fine: Classed) -> tuple[Matrix, Matrix]:
    return fine.events / fine.events.sum(), fine.non_events / fine.non_events.sum()


def _rank_dml(scores: str, cells: Sequence[Cell]) -> Task[str]:
    """An open-ended cell is taken to reach twice as far as its mean, or failing that twice as far as its neighbour."""
    edges = np.array([cell.bin.lower for cell in cells[1:]])
    tails = indicators(scores, [cells[0].bin, cells[-1].bin])
    totals = yield from ask(Question(f"ifRefused(colSums({tails} * {scores}), NaN)", 2))
    reach = abs(totals / [cells[0].count, cells[-1].count] - edges[[0, -1]])
    neighbours = np.diff(edges)[[0, -1]]
    before, after = 2 * np.where(np.isfinite(reach) & (reach > 1e-3 * neighbours), reach, neighbours)
    knots = np.array([edges[0] - before, *edges, edges[-1] + after])
    counts = np.array([cell.count for cell in cells])
    along = f'outer({scores}, {_dml.row(knots[:-1])}, "-") * {_dml.row(counts / np.diff(knots))}'
    return f"1 + rowSums(min(max({along}, 0), {_dml.row(counts)}))"


def _rates_within(rate: float, chance: float) -> Matrix:
    """The event rate along a bin's ranks: the logistic curve with the bin's own rate and concordance."""
    terms = np.array([np.ones_like(POSITIONS), POSITIONS - 0.5])
    wanted = np.array([rate, rate * (1 - rate) * (np.clip(chance, 0.01, 0.99) - 0.5)]) * len(POSITIONS)
    weights = np.array([np.log(rate / (1 - rate)), 0])
    for _ in range(100):
        rates: Matrix = np.exp(-np.logaddexp(0, -weights @ terms))
        step = np.linalg.lstsq(terms * rates * (1 - rates) @ terms.T, wanted - terms @ rates, rcond=None)[0]
        weights += step / max(1, abs(step).max() / 2)
    return rates
