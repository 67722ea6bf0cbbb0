"""Sums of a model's predictions, estimated from its rows in bands where some site refuses the sums themselves."""

from statistics import NormalDist
from typing import NamedTuple

import numpy as np

from ._labels import Matrix

POINTS_OF_A_BAND = 256

normal_scores = np.vectorize(NormalDist().inv_cdf, otypes=[float])
normal_shares = np.vectorize(NormalDist().cdf, otypes=[float])


def scores_within(shares: Matrix) -> Matrix:
    """A row of normal scores for each band, evenly spread over its share of the rows."""
    steps = np.outer(shares, (np.arange(POINTS_OF_A_BAND) + 0.5) / POINTS_OF_A_BAND)
    scores: Matrix = normal_scores(np.clip((np.cumsum(shares) - shares)[:, None] + steps, 1e-12, 1 - 1e-12))
    return scores


class Spread(NamedTuple):
    """What bands.dml writes of each band: its predictions lie above `lower`, and up to `upper`."""

    lower: Matrix
    upper: Matrix
    counts: Matrix

    def sums_of_lowest(self, rows: Matrix, reach: tuple[float, float]) -> tuple[Matrix, Matrix]:
        """The sum of so many of the lowest predictions, which lie in `reach`, and the most by which it is off. Both are NaN with under three bands."""
        lower, upper = np.clip(self.lower, *reach), np.clip(self.upper, *reach)
        estimate, least, most = (
            np.interp(rows, np.cumsum([0, *self.counts]), np.cumsum([0, *(self.counts * each)]))
            for each in (self._means(lower, upper), lower, upper)
        )
        return estimate, np.maximum(estimate - least, most - estimate)

    def _means(self, lower: Matrix, upper: Matrix) -> Matrix:
        """Takes the log-odds as normal between two edges, and beyond the outer ones."""
        shares = self.counts / max(self.counts.sum(), 1)
        is_inner = (upper[:-1] > 0) & (upper[:-1] < 1)
        edges, known = upper[:-1][is_inner], normal_scores(np.cumsum(shares)[:-1][is_inner])
        if len(edges) < 2:
            return np.full_like(lower, np.nan)
        odds = np.log(edges / (1 - edges))
        wanted = scores_within(shares)
        beyond = (wanted - np.clip(wanted, known[0], known[-1])) * (odds[-1] - odds[0]) / (known[-1] - known[0])
        predictions = 1 / (1 + np.exp(-np.interp(wanted, known, odds) - beyond))
        means: Matrix = np.clip(predictions, lower[:, None], upper[:, None]).mean(axis=1)
        return means
