"""How well a score ranks and predicts a label. `validate` is a method of `Client`, and models have their own."""

import math
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _ranking, errors
from ._bins import Bins, check_bins, grouped, indicators
from ._classing import Classed, Label, binary_label, classed, classed_across_sites
from ._labels import Matrix, table
from ._partition import partition
from ._snapshot import Snapshot, restarting
from ._survey import Question, Survey, Task, ask, optional, require_accepted, together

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
    survey = Survey(Snapshot(client), dataset, where)
    variable = survey.selection.variable(score)
    if variable.kind == "text":
        raise ValueError(f"'{score}' is text, and ranks nothing: ask for its weights of evidence")
    survey.run(survey.at_sites_of(variable, lambda own: require_accepted(own, variable)))
    scores, sites = survey.selection.values(variable), survey.selection.sites(variable)
    return of_scores(survey, scores, sites, label, bins, logs=None)


def of_scores(
    survey: Survey,
    scores: str,
    sites: frozenset[str],
    label: str,
    bins: Bins,
    logs: tuple[str, str] | None,
    tied: bool = False,
) -> Validation:
    """`sites` are those that compute the scores. If those are probabilities, `logs` is as for `log_loss`.

    `tied` says that all rows have one score, which no probe shows unless it is a round number.
    """
    check_bins(bins)
    tasks: list[Task[Any]] = [binary_label(survey, label), partition(survey, scores, {})]
    outcome, cells = survey.run(together(tasks))
    if any(cell.bin.missing for cell in cells):
        raise errors.ScriptError("some rows have no score", "Leave them out with notna(...) in `where`.")
    if tied:
        cells = [replace(cell, pure=True) for cell in cells]
    across = sites != outcome.sites
    fine = survey.run(
        classed_across_sites(scores, cells, outcome) if across else classed(survey, scores, cells, outcome)
    )
    member = indicators(scores, fine.bins)
    tasks = [_ranking.concordance(survey, scores, cells, fine, outcome), _losses(scores, outcome, logs)]
    tasks.append(ask(Question(f"ifRefused(colSums({member} * {scores}), NaN)", len(fine.bins))))
    within, (loss, brier), totals = survey.run(together(tasks))
    auc, ks = _ranking.auc(fine, within), _ranking.ks(fine, within)
    return Validation(
        rows=survey.rows,
        events=int(fine.events.sum()),
        auc=auc.value,
        auc_bounds=auc.bounds,
        ks=ks.value,
        ks_bounds=ks.bounds,
        log_loss=loss / survey.rows,
        brier=brier / survey.rows,
        calibration=_calibration(fine, totals, bins),
        roc=_roc(fine),
    )


def of_predictions(survey: Survey, predictions: str, target: str, across_sites: bool) -> RegressionValidation:
    """Across sites every measure must be a product of sums, which an absolute error is not."""
    y = survey.selection.values(survey.selection.variable(target))
    absolute = "NaN" if across_sites else f"abs({y} - {predictions})"
    terms = [f"({y} - {predictions}) ^ 2", f"({y} - mean({y})) ^ 2", absolute, y, predictions]
    answers = survey.run(together(ask(optional(f"mean({term})")) for term in terms))
    squares, variance, mae, observed, predicted = np.concatenate(answers).tolist()
    r2 = 1 - squares / variance if variance else math.nan
    return RegressionValidation(survey.rows, r2, math.sqrt(squares), mae, observed, predicted)


def log_loss(label: Label, logs: tuple[str, str]) -> str:
    """DML for the total. `logs` are those of the probabilities of an event and of a non-event.

    Like the Brier score it is linear in the label, so that it can be a masked product.
    """
    return f"-sum(t({label.values}) %*% {logs[0]}) - sum(t(1 - {label.values}) %*% {logs[1]})"


def _losses(p: str, label: Label, logs: tuple[str, str] | None) -> Task[list[float]]:
    if logs is None:
        return [math.nan, math.nan]
    brier = f"sum({p} ^ 2) + sum(t({label.values}) %*% (1 - 2 * {p}))"
    return [float(total[0]) for total in (yield [optional(log_loss(label, logs)), optional(brier)])]


def _calibration(fine: Classed, totals: Matrix, bins: Bins) -> Any:
    groups = grouped(fine.bins, fine.counts.tolist(), bins)
    coarse = fine.merged(groups)
    frame = {
        "lower": [part.lower for part in coarse.bins],
        "upper": [part.upper for part in coarse.bins],
        "count": coarse.counts.astype(int),
        "events": coarse.events.astype(int),
        "predicted": np.array([totals[group].sum() for group in groups]) / coarse.counts,
        "observed": coarse.events / coarse.counts,
        "lift": coarse.events / coarse.counts / (coarse.events.sum() / coarse.counts.sum()),
    }
    return table(frame, [part.label("number", {}) for part in coarse.bins])


def _roc(fine: Classed) -> Any:
    """Each row counts the scores above its threshold."""
    true, false = (np.cumsum([0, *cells[::-1]]).astype(int) for cells in (fine.events, fine.non_events))
    frame = {
        "threshold": [math.inf, *(part.lower for part in fine.bins[::-1])],
        "fpr": false / false[-1],
        "tpr": true / true[-1],
        "false_positives": false,
        "true_positives": true,
        "true_negatives": false[-1] - false,
        "false_negatives": true[-1] - true,
    }
    return table(frame, range(len(true)))
