"""A fitted model's drift and performance, segment by segment. `monitor` is its method."""

import math
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING, Any, cast

from . import _ages, _arguments, _transcript, errors, stability
from ._bins import Bins, bin_arguments, edges_of, inner_edges, listed_cells
from ._labels import table
from ._library import Call, unpacked
from ._possible import range_of
from ._ranking import Tally
from ._segments import Segment, in_each, leave_out_waiting, segments_of, why_unserved
from ._selection import Variable
from ._snapshot import Snapshot, restarting
from ._spread import Spread
from .job import Result
from .summaries import counting, rows_in, rows_of

if TYPE_CHECKING:
    from ._linear_model import LinearModel

REFUSALS = (errors.TooFewRows, errors.PolicyDenied, errors.CrossSiteRows)

Figures = dict[str, Any]


def monitor(model: "LinearModel", X: str, y: str, *, baseline: str | None, by: str, where: str | None = None, bins: Bins = 10) -> Any:
    """A row for each declared segment of `by` that has rows, such as a month, within the cohort `where`.

    "psi" is the stability of the predictions against the cohort `baseline`, and "psi NAME" that of each column. Their bins are
    frozen at the baseline's equal shares, and `attrs["tables"]` has them by segment and figure. A figure that some site
    refuses, or could give only from older rows than its newest, is NaN, and "reason" says why. `attrs["dates"]` has the dates of the
    rows that were read, likewise by segment and figure. `larkspur.plot_monitoring` draws the table.
    """
    model._require_classes("monitor")
    model._require_fit()
    return _transcript.resumable(partial(_with_most_figures, model, partial(_monitored, model, X, y, baseline, by, where, bins)))


def _with_most_figures(model: "LinearModel", monitored: Callable[[tuple[str, ...]], Any]) -> Any:
    if getattr(model.client, "_able", False):
        # An index that no choice of lenders allows must not cost the rates and the AUC.
        for needed in ("default_rate", "auc", "psi"), ("default_rate", "auc"):
            with suppress(*REFUSALS):
                return monitored(needed)
    return monitored(())


@restarting
def _monitored(
    model: "LinearModel", X: str, y: str, baseline: str | None, by: str, where: str | None, bins: Bins, needed: tuple[str, ...]
) -> Any:
    """Too few rows for a figure whose name starts with one of `needed` fail the call, so that `where_able` leaves lenders out."""
    snapshot = model._snapshot()
    leave_out_waiting(snapshot, X)
    if rows_of(Call(snapshot.aside, X, baseline)) == 0:
        raise ValueError(f"no row of '{X}' is in the baseline, {baseline}")
    segments = segments_of(snapshot, X, by, where)
    drift = _Drift(model, snapshot, X, baseline, bins)
    lines = {segment: _if_served("rows", segment.count, {"rows": rows_in(segment.count)}) for segment in segments}

    def add(tasks: Mapping[Call, tuple[Segment, str, Callable[[Call], Figures]]]) -> None:
        def done(call: Call) -> Figures:
            _, name, work = tasks[call]
            # Each frozen edge that a segment cannot count would have a warning. The tables have the edges.
            _arguments.HELD.set([] if name in drift.variables else _arguments.HELD.get())
            try:
                figures = work(call)
                return _if_served(name, cast(Result, call.question.result), figures)
            except REFUSALS as refusal:
                # Leaving lenders out does not mend the others.
                if name.startswith(needed) and isinstance(refusal, errors.TooFewRows):
                    raise
                return {f"reason {name}": f"{name}: {refusal.message}"}
            except errors.ScriptError as fault:
                if not (hasattr(call, "question") and call.question.lacks_labels):
                    raise
                return {f"reason {name}": f"{name}: {fault.message}"}

        for (segment, _, _), figures in zip(tasks.values(), in_each(list(tasks), done), strict=True):
            lines[segment] |= figures

    def survey(call: Call) -> tuple[bool, Result | None]:
        """Whether the segment is apart from the baseline, and its count on the versions that sum its rows, if they may be others."""
        return stability.are_apart(snapshot, X, baseline, call.selection.where), counting(call) if snapshot.has_earlier_versions else None

    tasks: dict[Call, tuple[Segment, str, Callable[[Call], Figures]]] = {}
    for segment, (apart, summed) in zip(segments, in_each([Call(snapshot.aside, X, own.where) for own in segments], survey), strict=True):
        for name in drift.variables:
            if rows_in(segment.count):
                tasks[Call(snapshot, X)] = segment, name, partial(drift.figures, name, segment, apart)
            else:
                lines[segment] |= _if_served(name, segment.count, {})
        if (summed := summed or segment.count).newer_rows_at:
            for name in "default_rate", "predicted_rate", "auc":
                lines[segment] |= _if_served(name, summed, {})
        else:
            tasks[Call(snapshot, X, segment.where)] = segment, "default_rate", partial(_rates, model, y)
    add(tasks)
    ranked = [segment for segment, name, _ in tasks.values() if name == "default_rate"]
    for segment in ranked:
        if lines[segment].get("default_rate") in (0, 1):
            lines[segment]["reason auc"] = "auc: the segment has only one class"
    add({Call(snapshot, X, own.where): (own, "auc", partial(_ranking, model, y)) for own in ranked if "reason auc" not in lines[own]})
    return _frame(lines, list(drift.variables))


def _if_served(name: str, result: Result, figures: Figures) -> Figures:
    """Those of one job, with its dates. A month that has waited since it was lent shows no defaults, and must not pass for a good one."""
    _ages.note(result.as_of, result.newer_rows_at)
    if why := why_unserved(result):
        figures = {key: value for key, value in figures.items() if key.startswith(("table ", "dates "))} | {f"reason {name}": f"{name}: {why}"}
    return {f"dates {name}": result.as_of} | figures


def _rates(model: "LinearModel", y: str, call: Call) -> Figures:
    """Those that no site refuses replace the estimates of `_ranking`."""
    result = model._measure(call, y, {"measure": "means"})
    observed, predicted = unpacked(result["means"])[0].tolist()
    if math.isnan(observed):
        raise errors.TooFewRows(f"some lender has too few rows of one class of '{y}' in the segment")
    figures: Figures = {"default_rate": observed}
    if "spread" in result and (spread := Spread(*unpacked(result["spread"]).T)).counts.sum():
        rows = spread.counts.sum(keepdims=True)
        predicted, error = (float(total[0] / rows[0]) for total in spread.sums_of_lowest(rows, range_of(model)))
        if not math.isnan(predicted):
            figures["reason predicted_rate"] = _estimated(error)
    return figures | ({} if math.isnan(predicted) else {"predicted_rate": predicted})


def _ranking(model: "LinearModel", y: str, call: Call) -> Figures:
    found = model._validate(call, y, None)
    figures: Figures = {"auc": found.auc, "auc_low": found.auc_bounds[0], "auc_high": found.auc_bounds[1]}
    losses, doubts = Tally.of(cast(Result, call.question.result)).losses(range_of(model))
    return figures | {"estimated rate": (losses[-1] / found.rows, doubts[-1] / found.rows)}


def _estimated(error: float) -> str:
    """The bound is rounded up."""
    return f"predicted_rate: is estimated from bands of the score, and off by at most {math.ceil(error * 1e4) / 1e4:.4f}"


class _Drift:
    """Compares segments with a baseline, in bins that are fixed once for all of them."""

    def __init__(self, model: "LinearModel", snapshot: Snapshot, dataset: str, baseline: str | None, bins: Bins) -> None:
        self._model, self._snapshot, self._dataset, self._baseline = model, snapshot, dataset, baseline
        columns = {encoder.variable.term: encoder.variable for encoder in reversed(model._encoders)}
        self.variables: dict[str, Variable | None] = {"psi": None}
        self.variables |= {f"psi {variable.column_name}": variable for variable in reversed(columns.values())}
        calls = {Call(snapshot.aside, dataset): name for name in self.variables}
        frozen = in_each(list(calls), lambda call: self._frozen(call, calls[call], bins))
        self._bins = dict(zip(self.variables, frozen, strict=True))

    def figures(self, name: str, segment: Segment, apart: bool, call: Call) -> Figures:
        bins, variable = self._bins[name], self.variables[name] or stability.PREDICTION
        args = self._arguments(call, segment.where, bins)
        found = stability.of_newest(partial(self._run, call, name), args, variable, bins, apart)
        return {name: found.psi, f"table {name}": found.table, f"dates baseline of {name}": found.as_of_each["expected"]}

    def _frozen(self, call: Call, name: str, bins: Bins) -> Bins:
        """Levels need no edges. If the baseline is refused, so is each segment, with the reason."""
        variable = self.variables[name]
        wanted = bins if variable is None or not edges_of(bins) else 10
        if not edges_of(wanted) and not (variable and variable.levels):
            with suppress(*REFUSALS):
                cells = listed_cells(unpacked(self._run(call, name, self._arguments(call, self._baseline, wanted))["bins"]))
                return inner_edges(cell.bin for cell in cells) or wanted
        return wanted

    def _arguments(self, call: Call, actual: str | None, bins: Bins) -> dict[str, Any]:
        sides = {"expected": self._snapshot.select(self._dataset, self._baseline), "actual": self._snapshot.select(self._dataset, actual)}
        call.selection.datasets_read.update(*(rows.datasets_read for rows in sides.values()))
        return {side: rows.cohort() for side, rows in sides.items()} | bin_arguments(bins)

    def _run(self, call: Call, name: str, args: Mapping[str, Any]) -> Result:
        if variable := self.variables[name]:
            return call.run("psi", {"columns": call.columns([variable]), **args})
        return self._model._run_on_scores(call, "psi", args)


def _frame(lines: Mapping[Segment, Figures], drifts: Sequence[str]) -> Any:
    for line in lines.values():
        if "default_rate" in line and "predicted_rate" not in line:
            line["predicted_rate"], error = line.get("estimated rate", (math.nan, math.nan))
            refused = "predicted_rate: some lender refuses to sum the predictions in this segment"
            line["reason predicted_rate"] = refused if math.isnan(line["predicted_rate"]) else _estimated(error)
    names = ["rows", "psi", "default_rate", "predicted_rate", "auc", "auc_low", "auc_high", *drifts[1:]]
    columns: Figures = {name: [line.get(name, math.nan) for line in lines.values()] for name in names}
    columns["reason"] = ["; ".join(why for name, why in line.items() if name.startswith("reason ")) for line in lines.values()]
    frame = table(columns, [segment.label for segment in lines])
    if hasattr(frame, "attrs"):
        frame.attrs["tables"] = _Tables(
            {(segment.label, name): line[f"table {name}"] for segment, line in lines.items() for name in drifts if f"table {name}" in line}
        )
        frame.attrs["dates"] = _Tables(
            {
                (segment.label, name.removeprefix("dates ")): dates
                for segment, line in lines.items()
                for name, dates in line.items()
                if name.startswith("dates ")
            }
        )
    return frame


class _Tables(dict[tuple[str, str], Any]):
    """pandas copies and compares a frame's `attrs` in most operations, which frames within them do not allow."""

    def __deepcopy__(self, memo: dict[int, Any]) -> "_Tables":
        return self

    def __eq__(self, other: object) -> bool:
        return self is other


def plot_monitoring(monitoring: Any) -> Any:
    """Draws a table of `monitor` in three panels, and gives Matplotlib's figure."""
    from matplotlib import pyplot

    figure, (drift, rates, ranking) = pyplot.subplots(3, sharex=True, layout="constrained")
    segments = list(monitoring.index)
    for name in [name for name in monitoring if name.startswith("psi ")]:
        drift.plot(segments, monitoring[name], color="0.8", linewidth=1)
    drift.plot(segments, monitoring["psi"], marker="o", label="score")
    drift.plot([], [], color="0.8", label="columns")
    drift.set_ylabel("PSI")
    rates.plot(segments, monitoring["default_rate"], marker="o", label="observed")
    rates.plot(segments, monitoring["predicted_rate"], marker="o", label="predicted")
    rates.set_ylabel("Default rate")
    ranking.plot(segments, monitoring["auc"], marker="o")
    ranking.fill_between(segments, monitoring["auc_low"], monitoring["auc_high"], alpha=0.2)
    ranking.set_ylabel("AUC")
    ranking.tick_params(axis="x", labelrotation=45)
    drift.legend()
    rates.legend()
    return figure
