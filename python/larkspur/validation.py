"""How well a score ranks and predicts a label. `validate` is a method of `Client`, and models have their own."""

import math
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _ranking, errors
from ._bins import Bin, Bins, bin_arguments, warn_if_moved
from ._labels import table
from ._library import Call, unpacked
from ._ranking import Classed
from ._snapshot import Snapshot, restarting
from .job import Result

if TYPE_CHECKING:
    from .client import Client


@dataclass(frozen=True, repr=False)
class Validation:
    """The pooled rows' own AUC and KS lie within `auc_bounds` and `ks_bounds`, and within `resolution` of these.

    The tables, `log_loss` and `brier` are exact. The last two are NaN unless the score is a probability.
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

    @property
    def gini(self) -> float:
        return 2 * self.auc - 1

    @property
    def resolution(self) -> float:
        measures = (self.auc, self.auc_bounds), (self.ks, self.ks_bounds)
        return max(abs(bound - value) for value, bounds in measures for bound in bounds)

    def __repr__(self) -> str:
        auc, ks = ("{:.3f} to {:.3f}".format(*bounds) for bounds in (self.auc_bounds, self.ks_bounds))
        return f"<Validation on {self.rows:,} rows: AUC {self.auc:.4f} ({auc}), KS {self.ks:.3f} ({ks})>"


@dataclass(frozen=True)
class RegressionValidation:
    """All exact. A measure that some site would refuse is NaN."""

    rows: int
    r2: float
    rmse: float
    mae: float
    mean_observed: float
    mean_predicted: float


@restarting
def validate(
    client: "Client", dataset: str, score: str, label: str, *, bins: Bins = 10, where: str | None = None
) -> Validation:
    """Validates a score that is already a column, such as a bureau's. A higher score should make the event likelier."""
    call = Call(Snapshot(client), dataset, where)
    variable = call.selection.variable(score)
    if variable.kind == "text":
        raise ValueError(f"'{score}' is text, and ranks nothing: ask for its weights of evidence")
    args = {"columns": call.columns([variable]), **bin_arguments(bins), **call.label(label)}
    found: Validation = judged(call.run("validate", args), 0, label, bins)
    return found


def judged(result: Result, part: int, label: str, bins: Bins = 10) -> Any:
    """What validate.dml found of the whole cohort, which is part 0, or of a fold. None if it could not judge that."""
    if f"errors {part}" in result:
        rows, squares, variance, mae, observed, predicted = unpacked(result[f"errors {part}"])[0].tolist()
        r2 = 1 - squares / variance if variance else math.nan
        return RegressionValidation(round(rows), r2, math.sqrt(squares), mae, observed, predicted)
    if f"bins {part}" not in result:
        return None
    fine = Classed(*unpacked(result[f"bins {part}"]).T)
    if len(fine.counts) == 1 and not fine.tied[0] and np.isnan(fine.ranks + fine.event_ranks)[0]:
        raise errors.TooFewRows(
            f"some lender has too few rows of each class of '{label}' to tell how the scores rank them",
            "Widen `where`. `cross_validate` scores every row out of fold, and so has more rows than a test fold.",
        )
    rows, within = round(fine.counts.sum()), _ranking.concordance(fine)
    losses = result.get(f"losses {part}")
    loss, brier = [math.nan] * 2 if losses is None else unpacked(losses)[0].tolist()
    auc, ks = _ranking.auc(fine, within), _ranking.ks(fine, within)
    return Validation(
        rows=rows,
        events=int(fine.events.sum()),
        auc=auc.value,
        auc_bounds=auc.bounds,
        ks=ks.value,
        ks_bounds=ks.bounds,
        log_loss=loss / rows,
        brier=brier / rows,
        calibration=_calibration(fine, bins),
        roc=_roc(fine),
    )


def _calibration(fine: Classed, bins: Bins) -> Any:
    starts = np.flatnonzero(np.diff(fine.group, prepend=0))
    counts, events, scores = (np.add.reduceat(cells, starts) for cells in (fine.counts, fine.events, fine.scores))
    lower, upper = fine.lower[starts], np.maximum.reduceat(fine.upper, starts)
    frame = {
        "lower": lower,
        "upper": upper,
        "count": counts.astype(int),
        "events": events.astype(int),
        "predicted": scores / counts,
        "observed": events / counts,
        "lift": events / counts / (events.sum() / counts.sum()),
    }
    bands = list(map(Bin, lower, upper))
    warn_if_moved(bins, bands)
    return table(frame, [band.label("number", {}) for band in bands])


def _roc(fine: Classed) -> Any:
    """Each row counts the scores above its threshold."""
    true, false = (np.cumsum([0, *cells[::-1]]).astype(int) for cells in (fine.events, fine.non_events))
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
