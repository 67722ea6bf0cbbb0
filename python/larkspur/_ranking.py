"""AUC and KS from binned counts: an estimate of each, and bounds that are certain to hold the pooled rows' own."""

from typing import NamedTuple

import numpy as np

from ._labels import Matrix

POSITIONS = (np.arange(200) + 0.5) / 200


class Classed(NamedTuple):
    """For each of the finest bins in which both classes may be counted, what validate.dml writes of it."""

    lower: Matrix
    upper: Matrix
    counts: Matrix
    events: Matrix
    group: Matrix
    scores: Matrix
    largest_cell: Matrix
    tied: Matrix
    ranks: Matrix
    event_ranks: Matrix

    @property
    def non_events(self) -> Matrix:
        return self.counts - self.events


class Bounded(NamedTuple):
    value: float
    bounds: tuple[float, float]


class Concordance(NamedTuple):
    """For each bin, the chance that an event in it outranks a non-event in it, with a tie as a half."""

    estimate: Matrix
    least: Matrix
    most: Matrix


def concordance(fine: Classed) -> Concordance:
    """By Mann and Whitney it follows from the mean rank of the bin's events, which is one sum over all of them.

    A rank is interpolated within the partition's cells, which are finer than the bins, so it is off by at most a cell.
    Where a bin is a few tied scores, that sum would tell how the events divide among them, and is not asked for.
    """
    mean_ranks = np.array([fine.event_ranks / fine.events, (fine.ranks - fine.event_ranks) / fine.non_events])
    middle = 1 + np.cumsum(fine.counts) - fine.counts / 2
    others = np.array([fine.non_events, -fine.events])
    by_class = 0.5 + (mean_ranks - middle) / others
    slack = fine.largest_cell / abs(others)
    least = np.where(fine.tied, 0.5, np.fmax(0, (by_class - slack).max(axis=0)))
    most = np.where(fine.tied, 0.5, np.fmin(1, (by_class + slack).min(axis=0)))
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
