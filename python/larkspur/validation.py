"""How well a score ranks and predicts a label. `validate` is a method of `Client`, and models have their own."""

import math
from dataclasses import dataclass
from statistics import NormalDist
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _arguments, _ranking, errors
from ._bins import Bin, Bins, bin_arguments, warn_if_moved
from ._labels import Matrix, table
from ._library import Call, unpacked
from ._ranking import UNKNOWN, Bands, Bounded
from ._snapshot import Snapshot, restarting
from .job import Result

if TYPE_CHECKING:
    from .client import Client


@dataclass(frozen=True, repr=False)
class Validation:
    """The pooled rows' own AUC and KS lie within `auc_bounds` and `ks_bounds`, and within `resolution` of these.

    `log_loss` and `brier` are exact, and NaN unless the score is a probability. The tables are exact too, but are
    blurred by a few rows where a site admits only approved scripts.
    A logit on both sides' columns has estimated tables, and NaN for `log_loss` and `brier`.
    `auc_std_error` is DeLong's, and says how far the AUC of another sample of borrowers may be from this one.
    """

    rows: int
    events: int
    auc: float
    auc_bounds: tuple[float, float]
    ks: float
    ks_bounds: tuple[float, float]
    log_loss: float
    brier: float
    calibration: Any
    roc: Any
    auc_std_error: float

    @property
    def gini(self) -> float:
        return 2 * self.auc - 1

    def auc_interval(self, confidence: float = 0.95) -> tuple[float, float]:
        """A confidence interval for the AUC of the population. It is normal in the logit, and so stays from 0 to 1."""
        _arguments.between("confidence", confidence, 1e-9, 1 - 1e-9)
        slope = self.auc * (1 - self.auc)
        reach = NormalDist().inv_cdf((1 + confidence) / 2) * self.auc_std_error / (slope or 1)
        shrink = math.exp(-min(reach, 700))
        return self.auc * shrink / (self.auc * shrink + (1 - self.auc)), self.auc / (self.auc + (1 - self.auc) * shrink)

    @property
    def resolution(self) -> float:
        measures = (self.auc, self.auc_bounds), (self.ks, self.ks_bounds)
        return max(abs(bound - value) for value, bounds in measures for bound in bounds)

    def __repr__(self) -> str:
        auc, ks = ("{:.3f} to {:.3f}".format(*bounds) for bounds in (self.auc_bounds, self.ks_bounds))
        return f"<Validation on {self.rows:,} rows: AUC {self.auc:.4f} ({auc}), KS {self.ks:.3f} ({ks})>"


@dataclass(frozen=True)
class RegressionValidation:
    """Exact, but `mae` may be blurred. A measure that some site would refuse is NaN."""

    rows: int
    r2: float
    rmse: float
    mae: float
    mean_observed: float
    mean_predicted: float


@restarting
def validate(
    client: "Client",
    dataset: str,
    score: str,
    label: str,
    *,
    bins: Bins = 10,
    where: str | None = None,
    sample_weight: str | None = None,
) -> Validation:
    """Validates a score that is already a column, such as a bureau's. A higher score should make the event likelier."""
    call = Call(Snapshot(client), dataset, where)
    variable = call.selection.variable(score)
    if variable.kind == "text":
        raise ValueError(f"'{score}' is text, and ranks nothing: ask for its weights of evidence")
    args = {"columns": call.columns([variable]), **bin_arguments(bins), **call.label(label)}
    sides = {call.selection.sites(one) for one in (variable, call.selection.variable(label))}
    args |= {"weight": call.weight(sample_weight), "across_sites": len(sides) > 1}
    found: Validation = judged(call.run("validate", args), 0, label, bins)
    return found


def judged(result: Result, part: int, label: str, bins: Bins = 10, possible: Matrix | None = None) -> Any:
    """What validate.dml found of the whole cohort, which is part 0, or of a fold. None if it could not judge that.

    `possible` are all the scores that a row could have, if they are known.
    """
    if f"errors {part}" in result:
        rows, squares, variance, mae, observed, predicted, _ = unpacked(result[f"errors {part}"])[0].tolist()
        r2 = 1 - squares / variance if variance else math.nan
        return RegressionValidation(round(rows), r2, math.sqrt(squares), mae, observed, predicted)
    if f"counts {part}" not in result:
        return None
    rows, events, weighted, slack, _ = unpacked(result[f"counts {part}"])[0].tolist()
    smooth = unpacked(result[f"ranking {part}"])[0].tolist()
    auc, ks = Bounded(*smooth[:3]).narrowed(UNKNOWN), Bounded(*smooth[3:6]).narrowed(UNKNOWN)
    calibration = roc = None
    if f"bins {part}" in result:
        fine, kind = Bands(*unpacked(result[f"bins {part}"]).T).tied_by(possible), float if weighted else int
        if len(fine.counts) == 1 and not fine.tied[0] and math.isnan(auc.value):
            raise errors.TooFewRows(
                f"some lender has too few rows of each class of '{label}' to tell how the scores rank them",
                "Widen `where`. `cross_validate` scores every row out of fold, and so has more rows than a test fold.",
            )
        auc, ks = auc.narrowed(_ranking.auc(fine), slack), ks.narrowed(_ranking.ks(fine), slack)
        calibration, roc = _calibration(fine, bins, kind), _roc(fine, kind)
    elif f"estimated bins {part}" in result:
        fine = Bands(*unpacked(result[f"estimated bins {part}"]).T)
        calibration, roc = _calibration(fine, bins, int), _roc(fine, int)
    losses = result.get(f"losses {part}")
    loss, brier = [math.nan] * 2 if losses is None else unpacked(losses)[0].tolist()
    return Validation(
        rows=round(rows),
        events=round(events),
        auc=auc.value,
        auc_bounds=(auc.least, auc.most),
        ks=ks.value,
        ks_bounds=(ks.least, ks.most),
        log_loss=loss,
        brier=brier,
        calibration=calibration,
        roc=roc,
        auc_std_error=smooth[6],
    )


def _calibration(fine: Bands, bins: Bins, kind: type) -> Any:
    starts = np.flatnonzero(np.diff(fine.group, prepend=0))
    counts, events = (np.add.reduceat(cells, starts) for cells in (fine.counts, fine.events))
    lower, upper = fine.lower[starts], np.maximum.reduceat(fine.upper, starts)
    frame = {
        "lower": lower,
        "upper": upper,
        "count": counts.astype(kind),
        "events": events.astype(kind),
        "predicted": fine.scores[starts],
        "observed": events / counts,
        "lift": events / counts / (events.sum() / counts.sum()),
    }
    bands = list(map(Bin, lower, upper))
    warn_if_moved(bins, bands)
    return table(frame, [band.label("number", {}) for band in bands])


def _roc(fine: Bands, kind: type) -> Any:
    """Each row counts the scores above its threshold."""
    true, false = (np.cumsum([0, *cells[::-1]]).astype(kind) for cells in (fine.events, fine.non_events))
    frame = {
        "threshold": [math.inf, *fine.lower[::-1]],
        "fpr": false / false[-1],
        "tpr": true / true[-1],
        "false_positives": false,
        "true_positives": true,
        "true_negatives": false[-1] - false,
        "false_negatives": true[-1] - true,
    }
    return table(frame, range(len(true)))
