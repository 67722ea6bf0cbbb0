"""A fitted model's review: sharing it, choosing a cut-off, and comparing it with another. `share` and `cutoffs` are its methods."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _ages, _arguments, errors
from ._labels import Matrix, table
from ._library import Call, unpacked
from ._possible import range_of
from ._ranking import Bands, Tally
from ._segments import in_each, leave_out_waiting, segments_of, why_unserved
from ._snapshot import restarting
from ._spread import Spread
from .client import connect
from .job import Result
from .summaries import counting
from .validation import Validation

if TYPE_CHECKING:
    from ._linear_model import LinearModel

FINEST = 10**6
"""As `bins`, it merges none."""

FIGURES = "cutoff", "approval_rate", "bad_rate", "approved", "approval_rate_error", "bad_rate_error"
EXPOSURES = "exposure", "expected_loss", "exposure_error", "expected_loss_error"

SHARED_WITHIN = 2
"""Segments get the same cut-off if they can all be counted at one whose odds are within this factor of the wanted one's."""


def share(model: "LinearModel", analyst: str) -> None:
    """Lets another analyst validate this model at the sites. Send them the file that `save` writes, for `larkspur.load`."""
    model._require_fit()
    if not isinstance(analyst, str):
        raise TypeError(f"give one analyst's name, not a {type(analyst).__name__}")
    (model.client or connect()).job(str(model.provenance_["job"])).share(analyst)


@restarting
def cutoffs(
    model: "LinearModel",
    X: str,
    y: str,
    at: float | Sequence[float] | None = None,
    *,
    by: str | None = None,
    exposure: str | None = None,
    where: str | None = None,
) -> Any:
    """What follows from approving the rows whose predicted probability is at most a cut-off.

    Each of `at` moves to the nearest edge at which the sites count both classes, which "cutoff" gives. By default every
    such edge has a row. `by` names a declared column, for rows by segment. "expected_loss" sums the approved rows' predictions
    times their `exposure`, or times 1. The pooled rows' own figures lie within the "_error" columns of these.
    A period whose newest rows or outcomes some lender does not serve yet has NaN, and "reason" says so.
    """
    model._require_classes("cutoffs")
    model._require_fit()
    wanted = None if at is None else _probabilities(at)
    snapshot = model._snapshot()
    is_by_periods = by is not None and snapshot.select(X, where).variable(by).kind in ("number", "date")

    def curve_of(call: Call) -> _Curve | str | None:
        """Or why a period has none. None for a segment that is left out."""
        call.require_number("exposure", exposure)
        if is_by_periods and (why := why_unserved(counting(call))):
            return why
        args = {"measure": "bands", "bins": FINEST, "exposure": call.column("exposure", exposure)}
        try:
            result = model._measure(call, y, args)
        except errors.ScriptError as fault:
            if by and hasattr(call, "question") and call.question.lacks_labels:
                return fault.message
            # A month that has only just been lent has no defaults.
            if by and unpacked(model._measure(call, y, {"measure": "means"})["means"])[0, 0] in (0, 1):
                return None
            raise
        return (is_by_periods and why_unserved(result)) or _Curve.of(result, exposure, range_of(model))

    if is_by_periods:
        leave_out_waiting(snapshot, X)
    cohorts = {segment.label: segment.where for segment in segments_of(snapshot, X, by, where, newest=is_by_periods)} if by else {"all": where}
    calls = {label: Call(snapshot, X, cohort) for label, cohort in cohorts.items()}
    found = dict(zip(calls, in_each(list(calls.values()), curve_of), strict=True))
    shown = {label: own for label, own in found.items() if own}
    if not shown:
        raise ValueError(f"no segment of '{by}' has both classes of '{y}'")
    if of_one_class := [label for label in found if label not in shown]:
        _arguments.warn(f"left out the segments that have only one class of '{y}': {', '.join(of_one_class)}")
    curves = [own for own in shown.values() if isinstance(own, _Curve)]
    lines = [{"segment": label} | line for label, own in shown.items() for line in _lines_of(own, wanted, curves)]
    if moved := dict.fromkeys(f"{line['wanted']:g} to {line['cutoff']:g}" for line in lines if "cutoff" in line and line["wanted"] != line["cutoff"]):
        _arguments.warn(f"cut-offs were moved to edges at which the sites can count: {', '.join(moved)}")
    amounts = ("expected_loss", "expected_loss_error") if exposure is None else EXPOSURES
    names = [*["segment"] * bool(by), "wanted", *FIGURES, *amounts, *["reason"] * any(line["reason"] for line in lines)]
    frame = table({name: [line.get(name, math.nan) for line in lines] for name in names}, range(len(lines)))
    if by and hasattr(frame, "attrs"):
        results = {label: calls[label].question.result for label in shown}
        frame.attrs["as_of_each"] = {label: _ages.as_text(result.as_of) for label, result in results.items() if result}
    return frame


def _lines_of(own: "_Curve | str", wanted: list[float] | None, curves: Sequence["_Curve"]) -> list[dict[str, Any]]:
    if isinstance(own, str):
        return [{"wanted": one, "reason": own} for one in wanted or [math.nan]]
    return [{"wanted": one} | own.line_at(_edge_for(one, own, curves)) for one in wanted or own.edges.tolist()]


@dataclass(frozen=True)
class _Curve:
    """Totals up to each band's upper edge."""

    tally: Tally
    amounts: dict[str, Matrix]

    @property
    def edges(self) -> Matrix:
        return self.tally.bands.upper[:-1]

    @staticmethod
    def of(result: Result, exposure: str | None, reach: tuple[float, float]) -> "_Curve":
        is_counted, tally = "bins 0" in result, Tally.of(result)
        bands = tally.bands
        if len(bands.upper) < 2:
            raise errors.TooFewRows(
                "some lender has too few rows of each class to count them on both sides of any cut-off",
                "Widen `where`, leave out `by`, or leave out small lenders. An owner can also declare the label an outcome.",
            )
        losses, error = tally.losses(reach)
        if is_counted:
            # Blurring moves a few rows over the edge, and each band's mean score by a few rows' distance from its ends.
            error = tally.rows_error * np.cumsum(3 * np.minimum(bands.upper, 1))
        amounts = {"expected_loss": losses, "expected_loss_error": error}
        if exposure is not None:
            if not is_counted:
                raise errors.CrossSiteRows(f"'{exposure}' cannot be summed by a score of both sides' columns", "Leave out `exposure`.")
            amounts = dict(zip(EXPOSURES, unpacked(result["exposures"]).T, strict=True))
        if "spread" in result:
            amounts |= _estimated_losses(Spread(*unpacked(result["spread"]).T), bands, amounts, reach)
        return _Curve(tally, amounts)

    def line_at(self, edge: float) -> dict[str, Any]:
        at, (bands, rows_error, events_error) = int(np.searchsorted(self.edges, edge)), self.tally
        approved, rows = bands.counts[: at + 1].sum(), bands.counts.sum()
        rate, fewest = bands.events[: at + 1].sum() / approved, approved - rows_error[at]
        amounts = {name: totals[at] for name, totals in self.amounts.items()}
        withheld = [name for name in ("exposure", "expected_loss") if math.isnan(amounts.get(name, 0))]
        return {
            "cutoff": edge,
            "approval_rate": approved / rows,
            "bad_rate": rate,
            "approved": round(approved),
            "approval_rate_error": rows_error[at] / rows,
            "bad_rate_error": min(1, (events_error[at] + rate * rows_error[at]) / fewest) if fewest > 0 else 1,
            "reason": "; ".join(f"{name}: some lender refuses to sum it in the score's bands" for name in withheld),
        } | amounts


def _estimated_losses(spread: Spread, bands: Bands, amounts: dict[str, Matrix], reach: tuple[float, float]) -> dict[str, Matrix]:
    losses, error = spread.sums_of_lowest(np.cumsum(bands.counts), reach)
    if "exposure" in amounts:
        # The large loans may lie at either end of their band.
        means, exposures = np.diff(losses, prepend=0) / bands.counts, np.diff(amounts["exposure"], prepend=0)
        distance = np.maximum(means - np.clip(bands.lower, *reach), np.clip(bands.upper, *reach) - means)
        losses, error = np.cumsum(exposures * means), np.cumsum(np.abs(exposures) * distance) + amounts["expected_loss_error"]
    return {"expected_loss": losses, "expected_loss_error": error + amounts["expected_loss_error"]}


def _probabilities(at: float | Sequence[float]) -> list[float]:
    wanted = list(at) if isinstance(at, Sequence | np.ndarray) else [at]
    if not wanted or not all(_arguments.is_number(one) and 0 < one < 1 for one in wanted):
        raise ValueError(f"at must have probabilities between 0 and 1, as in at=[0.02, 0.05], not {at!r}")
    return [float(one) for one in wanted]


def _edge_for(wanted: float, curve: _Curve, curves: Sequence[_Curve]) -> float:
    def distance(edge: float) -> float:
        return abs(math.log(edge * (1 - wanted) / (wanted * (1 - edge)))) if 0 < edge < 1 else math.inf

    shared = [edge for edge in curve.edges if distance(edge) <= math.log(SHARED_WITHIN) and all(edge in one.edges for one in curves)]
    return float(min(shared or curve.edges, key=distance))


@dataclass(frozen=True, repr=False)
class Comparison:
    """`difference` is the first model's AUC less the second's. On the pooled rows it lies within `bounds`.

    The bounds say nothing of sampling: each validation has its own `auc_std_error`.
    """

    first: Validation
    second: Validation

    @property
    def difference(self) -> float:
        return self.first.auc - self.second.auc

    @property
    def bounds(self) -> tuple[float, float]:
        return self.first.auc_bounds[0] - self.second.auc_bounds[1], self.first.auc_bounds[1] - self.second.auc_bounds[0]

    def __repr__(self) -> str:
        reach = "{:+.4f} to {:+.4f}".format(*self.bounds)
        return f"<Comparison on {self.first.rows:,} rows: AUC {self.first.auc:.4f} less {self.second.auc:.4f} is {self.difference:+.4f} ({reach})>"


@restarting
def compare(
    model: "LinearModel", other: "LinearModel", X: str, y: str, *, where: str | None = None, sample_weight: str | None = None
) -> Comparison:
    """Validates two models of a label with two classes on the same rows, through the first one's client."""
    for one in model, other:
        one._require_classes("compare")
        one._require_fit()
    snapshot = model._snapshot()
    calls = {Call(snapshot, X, where): one for one in (model, other)}
    return Comparison(*in_each(list(calls), lambda call: calls[call]._validate(call, y, sample_weight)))
