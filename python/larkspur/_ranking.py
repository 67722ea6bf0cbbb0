"""The AUC and the KS. ranking.dml bounds them by smooth sums, and the bands of the score may narrow those bounds."""

from typing import NamedTuple

import numpy as np

from ._labels import Matrix
from ._library import unpacked
from ._spread import normal_scores, normal_shares, scores_within
from .job import Result


class Bands(NamedTuple):
    """For each of the finest bins in which both classes may be counted, what bands.dml writes of it."""

    lower: Matrix
    upper: Matrix
    counts: Matrix
    events: Matrix
    group: Matrix
    scores: Matrix
    tied: Matrix

    @property
    def non_events(self) -> Matrix:
        return self.counts - self.events

    def tied_by(self, possible: Matrix | None) -> "Bands":
        """The rows of a band tie if it holds only one of the `possible` scores, which are in order. Rounding may move those a little."""
        if possible is None:
            return self
        held = np.searchsorted(possible * (1 - 1e-9), self.upper, "right") - np.searchsorted(possible * (1 + 1e-9), self.lower)
        return self._replace(tied=np.maximum(self.tied, held == 1))


class Tally(NamedTuple):
    """The bands that a job has counted or estimated, and the most by which the rows and the events up to each upper edge are off."""

    bands: Bands
    rows_error: Matrix
    events_error: Matrix

    @staticmethod
    def of(result: Result) -> "Tally":
        blur = unpacked(result["counts 0"])[0, -1]
        bands = Bands(*unpacked(result["bins 0" if "bins 0" in result else "estimated bins 0"]).T)
        doubts = result.get("doubts", np.zeros((len(bands.upper), 2)))
        return Tally(bands, doubts.sum(axis=1) + blur, doubts[:, 1] + blur)

    def losses(self, reach: tuple[float, float]) -> tuple[Matrix, Matrix]:
        """The sum of the predictions up to each edge, and its error if all that is known is that each lies in its band and in `reach`."""
        counts, estimate = self.bands.counts, np.cumsum(self.bands.counts * self.bands.scores)
        lower, upper = (np.clip(ends, *reach) for ends in (self.bands.lower, self.bands.upper))
        doubt = np.append(self.rows_error[:-1], 0)

        def moved(ends: Matrix) -> Matrix:
            """By rows that lie on the other side of an edge."""
            return np.asarray(doubt * ends + np.cumsum([0, *(doubt[:-1] * np.diff(ends))]))

        least, most = np.cumsum(counts * lower) - moved(lower), np.cumsum(counts * upper) + moved(upper)
        return estimate, np.maximum(estimate - np.maximum(least, 0), most - estimate)


class Bounded(NamedTuple):
    """NaN stands for what is not known."""

    value: float
    least: float
    most: float

    def narrowed(self, other: "Bounded", slack: float = 0) -> "Bounded":
        """By other bounds, which may be off by `slack`."""
        least, most = other.least - slack, other.most + slack
        least, most = float(np.clip(np.fmax(self.least, 0), least, most)), float(np.clip(np.fmin(self.most, 1), least, most))
        return Bounded(float(np.clip(other.value if np.isnan(self.value) else self.value, least, most)), least, most)


UNKNOWN = Bounded(np.nan, 0, 1)


def auc(bands: Bands) -> Bounded:
    """Within a band, the events may lie above all its non-events or below them, unless all tie."""
    events, non_events = _shares(bands)
    middles = np.cumsum(non_events) - non_events / 2
    middle, value = float(events @ middles), float(events @ np.where(bands.tied, middles, _ranks(events, non_events, middles)))
    doubt = float(events @ (non_events * (1 - bands.tied))) / 2
    return Bounded(value, middle - doubt, middle + doubt)


def _ranks(events: Matrix, non_events: Matrix, middles: Matrix) -> Matrix:
    """The mean share of non-events below each band's events. The ROC curve is taken as binormal between edges: a chord would lie under it."""
    below = np.maximum.accumulate(np.cumsum([events, non_events], axis=1), axis=1)
    known = normal_scores(below[:, (abs(below - 0.5) < 0.5 - 1e-9).all(axis=0)])
    if not known.size:
        return middles
    wanted = scores_within(events)
    ranks = normal_shares(wanted + np.interp(wanted, known[0], known[1] - known[0])).mean(axis=1)
    within: Matrix = np.clip(ranks, middles - non_events / 2, middles + non_events / 2)
    return within


def ks(bands: Bands) -> Bounded:
    """The gap between the two classes' distributions is known at the edges."""
    events, non_events = _shares(bands)
    gaps = np.cumsum(non_events - events)
    least = float(abs(gaps).max())
    most = float(np.where(bands.tied, 0, np.maximum(gaps + events, non_events - gaps)).max())
    return Bounded(least, least, max(least, most))


def _shares(bands: Bands) -> tuple[Matrix, Matrix]:
    return bands.events / bands.events.sum(), bands.non_events / bands.non_events.sum()
