"""What the models with a linear predictor share: the fit by glm.dml, and scoring here and at the sites."""

import copy
import math
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, NamedTuple, Self

import numpy as np

from . import _arguments, _dml, errors, monitoring, review, stability, validation
from ._bins import Bins, bin_arguments
from ._encoders import Encoder, Numeric
from ._estimator import Estimator, Prepared
from ._faults import UNSTABLE
from ._labels import Matrix, table
from ._library import Call, unpacked
from ._links import LINKS
from ._possible import predictions_of
from ._selection import Columns, Selection, Variable
from ._snapshot import restarting
from ._sql import MEANS, Query
from ._stored import typed_in
from .client import Arguments
from .job import Result
from .scorecard import Scorecard

UNDETERMINED = "the columns do not determine the coefficients"
"""With which glm.dml stops."""


class Fit(NamedTuple):
    """What a fit was given, once checked. `rows` and `args` are arguments of the library: its columns, and its method's."""

    call: Call
    label: Variable
    variables: list[Variable]
    chosen: bool
    offset: Variable | None
    rows: dict[str, Any]
    args: dict[str, Any]


@dataclass(kw_only=True, eq=False, repr=False)
class LinearModel(Estimator):
    max_iter: int = 100

    stderr_is_withheld_ = False
    stderr_is_approximate_ = False
    """True only of a model that an earlier release has saved."""

    share = review.share
    cutoffs = review.cutoffs
    monitor = monitoring.monitor

    @restarting
    def fit(
        self,
        X: str,
        y: str,
        columns: Columns = None,
        *,
        where: str | None = None,
        sample_weight: str | None = None,
        offset: str | None = None,
    ) -> Self:
        """`X` names a dataset, `y` the label, and `where` a cohort, as in 'term == "long" and fold(5, 7) != 1'."""
        self._forget_fit()
        self._fit([self], self._checked(self._call(X, where), y, columns, sample_weight, offset))
        return self

    def _checked(self, call: Call, y: str, columns: Columns, sample_weight: str | None, offset: str | None) -> Fit:
        _arguments.whole_number("max_iter", self.max_iter, 1)
        args = {"max_iter": self.max_iter, **self._arguments()}
        selection = call.selection
        variables = selection.variables(columns, but=[y, sample_weight, offset], features=True)
        self._check_preparation(variables, self._has_classes)
        if y in [variable.name for variable in variables]:
            raise ValueError(f"'{y}' is the label, so it cannot also be among the columns")
        call.require_number("the label", None if self._has_classes else y)
        call.require_number("offset", offset)
        rows = {"weight": call.weight(sample_weight), "offset": call.column("offset", offset)}
        rows |= call.label(y, self._has_classes)
        label = selection.variable(y)
        args |= self._class_weights(label.classes)
        shift = None if offset is None else selection.variable(offset)
        return Fit(call, label, variables, columns is not None, shift, rows, args)

    def _prepare_and_solve(self, fit: Fit, procedure: str, more: Mapping[str, Any]) -> tuple[Result, Prepared]:
        """In one job."""
        rows = {**fit.rows, **more, "classes": self._has_classes, "columns": fit.call.columns(fit.variables)}
        result = self._solve(fit.call, procedure, rows | self._preparation(fit.variables), fit.args, pairs_are_common=True)
        return result, self._prepared(fit.call, fit.variables, fit.chosen, result)

    def _fit(self, models: Sequence["LinearModel"], fit: Fit, folds: str | None = None) -> None:
        """The `models` are unfitted, and have this one's parameters. With `folds`, each is fitted without one of those."""
        selection, label, variables = fit.call.selection, fit.label, fit.variables
        if folds is None:
            prepared = self._prepare(fit.call, variables, fit.chosen, {**fit.rows, "classes": self._has_classes})
            result = self._solve(fit.call, "glm", fit.rows | prepared.args, fit.args, prepared.pairs_are_common)
        else:
            result, prepared = self._prepare_and_solve(fit, "crossfit", {"folds": folds})
        last = 0
        for member, (model, encoders, count) in enumerate(zip(models, prepared.encoders, prepared.rows, strict=True)):
            model._offsets = [] if fit.offset is None else [Numeric(fit.offset, math.nan)]
            model._keep_fit(selection, result, encoders, count, prepared.repairs)
            first, last = last, last + len(model.feature_names_) + 1
            model._keep_coefficients(result["coefficients"][first:last], f" without fold {member + 1}" if folds else "")
            has_hessian = result.args.get("hessian", True) and ("model_pairs" not in result or result["model_pairs"][member].item())
            model.stderr_is_withheld_ = not has_hessian and bool(np.isnan(model.coef_stderr_).all())
            used = [encoder.variable for encoder in encoders]
            model.across_sites_ = len({selection.sites(variable) for variable in [label, *used]}) > 1
            model.in_job_ = {
                "columns": prepared.args["columns"],
                "positions": [variables.index(variable) + 1 for variable in used],
                "member": member + 1,
                "coefficients": result["coefficients"][first:last, 0].tolist(),
            }
            if self._has_classes:
                model.classes_ = np.array(label.classes)
            model._finish_fit()

    def summary(self) -> Any:
        """The coefficients, with standard errors and two-sided tests by the normal law. The intercept comes last.

        Where a standard error is not known, it and its test are NaN. A warning says so if the sites withheld part of the Hessian.
        """
        self._require_fit()
        if self.stderr_is_withheld_:
            _arguments.warn(
                "the standard errors are NaN: the sites withhold part of the Hessian, as a rule since some lender has only a few rows in a "
                'pair of levels. For exact ones use encoding="woe", take fewer text columns, raise min_frequency, or leave out small lenders.'
            )
        estimate, error = np.append(self.coef_, self.intercept_), np.append(self.coef_stderr_, self.intercept_stderr_)
        columns = {"coefficient": estimate, "std_error": error, "z": estimate / error}
        columns["p_value"] = np.array([math.erfc(abs(z) / math.sqrt(2)) for z in columns["z"]])
        if self.stderr_is_approximate_:
            columns["approximate"] = ~np.isnan(error)
        return table(columns, [*self.feature_names_, "intercept"])

    def decision_function(self, X: Any) -> Matrix:
        """The linear predictor of one's own rows."""
        self._require_fit()
        slopes = np.append(self.coef_, np.ones(len(self._offsets)))
        scores: Matrix = self._transformed(X, self._encoders + self._offsets) @ slopes + np.ravel(self.intercept_)
        return scores

    def predict(self, X: Any) -> Any:
        return LINKS[self._link].mean(self.decision_function(X))

    def predict_proba(self, X: Any) -> Matrix:
        """A column for each of `classes_`."""
        self._require_classes("predict_proba")
        scores, link = self.decision_function(X), LINKS[self._link]
        return np.column_stack([link.complement(scores), link.mean(scores)])

    def scorecard(self, points: float = 600, odds: float = 50, pdo: float = 20, *, good: Any = None) -> Scorecard:
        """Scales the model so that `odds` good rows to one bad score `points`, and every `pdo` more doubles the odds."""
        self._require_classes("scorecard")
        self._require_fit()
        if self._link != "logit":
            raise ValueError("points are proportional to the log of the odds, so a scorecard needs the logit link")
        return Scorecard.of(copy.copy(self), points, odds, pdo, good)

    def to_sql(
        self,
        table: str | Sequence[str],
        *,
        dialect: str = "duckdb",
        keep: str | Sequence[str] = (),
        names: Mapping[str, str] | None = None,
    ) -> str:
        """A query for each raw row's linear predictor, `score`, and for its mean or its event's probability, `prediction`.

        `table` is a name, or its parts such as ("risk", "applicants"). `dialect` is "duckdb" or "sqlite". `keep` lists
        columns to pass through, such as a key. `names` has the table's name for each column that it calls otherwise.
        """
        self._require_fit()
        query = Query(self, table, dialect, names or {})
        score = query.total(np.ravel(self.intercept_)[0], [query.part(*own) for own in self._slopes()])
        prediction = query.arithmetic(MEANS[self._link].format(score), [score])
        return query.text({"score": score, "prediction": prediction}, keep)

    @restarting
    def validate(
        self, X: str, y: str, *, where: str | None = None, bins: Bins = 10, sample_weight: str | None = None
    ) -> Any:
        """A `Validation` for a label of two classes, and otherwise a `RegressionValidation`."""
        self._require_fit()
        return self._validate(self._call(X, where), y, sample_weight, bins)

    @restarting
    def score(self, X: str, y: str, *, where: str | None = None, sample_weight: str | None = None) -> float:
        """At the sites: the share of labels that the likelier class gets right, or otherwise R squared."""
        self._require_fit()
        call = self._call(X, where)
        if not self._has_classes:
            return float(self._validate(call, y, sample_weight).r2)
        args = {"measure": "accuracy", "weight": call.weight(sample_weight)}
        return float(self._measure(call, y, args, self.tolerance)["right"].item())

    @restarting
    def log_likelihood(self, X: str, y: str, *, where: str | None = None, sample_weight: str | None = None) -> float:
        """Of a label of two classes, for AIC or a likelihood-ratio test."""
        self._require_classes("log_likelihood")
        self._require_fit()
        call = self._call(X, where)
        result = self._measure(call, y, {"measure": "likelihood", "weight": call.weight(sample_weight)})
        return -float(unpacked(result["losses 0"]).item())

    @restarting
    def psi(
        self,
        X: str,
        *,
        expected: str | None = None,
        actual: str | stability.Period | None = None,
        actual_dataset: str | None = None,
        bins: Bins = 10,
    ) -> stability.Stability:
        """The stability of the predictions between two cohorts, as `Client.psi` gives a column's."""
        self._require_fit()
        snapshot = self._snapshot()
        is_newest, actual = isinstance(actual, stability.Period), stability.filter_of(actual, snapshot, actual_dataset or X)
        call, actual_rows, args = stability.cohorts(snapshot, X, expected, actual, actual_dataset, bins)
        if actual_rows is not None:
            for name, encoders in (("actual_columns", self._encoders), ("actual_offset", self._offsets)):
                args[name] = ", ".join(actual_rows.counterpart(e.variable.term, call.selection) for e in encoders) or None
        run = partial(self._run_on_scores, call, "psi")
        if is_newest and actual_rows is None:
            apart = stability.are_apart(snapshot, X, expected, actual)
            return replace(stability.of_newest(run, args, stability.PREDICTION, bins, apart), actual=actual)
        return replace(stability.compare(run(args), stability.PREDICTION, bins), actual=actual)

    @restarting
    def evaluate(
        self,
        script: str,
        X: str,
        y: str,
        *,
        where: str | None = None,
        columns: Mapping[str, str] | None = None,
        args: Arguments | None = None,
    ) -> Result:
        """Runs DML in which the features `X`, the label `y`, and each row's `score` and `prediction` are defined.

        `columns` defines further names on the same rows, as in {"exposure": "Amount"}.
        """
        self._require_fit()
        call = self._call(X, where)
        self._measure(call, y, {"measure": "none"})
        return self._evaluate(call, script, y, columns or {}, args)

    def _evaluate(self, call: Call, script: str, y: str, columns: Mapping[str, str], args: Arguments | None) -> Result:
        selection, label = call.selection, call.selection.variable(y)
        values = {
            "X": _dml.cbind(encoder.features_dml(selection.values(encoder.variable)) for encoder in self._encoders),
            "y": selection.values(label),
            "score": self._scores(selection),
            "prediction": LINKS[self._link].dml(self._scores(selection)),
        }
        if self._has_classes and label.kind == "text":
            values["y"] = f"({values['y']} == {_dml.string(label.classes[1])})"
        further = {name: selection.values(selection.variable(column)) for name, column in columns.items()}
        for name in further:
            if not name.isidentifier() or name in values or selection.defines(name):
                raise ValueError(f"'{name}' cannot name a column in the script: choose another word")
        lines = "".join(f"{name} = {dml}\n" for name, dml in (values | further).items())
        prefix = f"# Evaluates a fitted {type(self).__name__}.\n{selection.script()}{lines}"
        try:
            return call.snapshot.run(prefix + script, selection.datasets_read, args, tolerance=self.tolerance)
        except errors.LarkspurError as error:
            own_line = (error.line or 0) - prefix.count("\n")
            error.line, error.source = (own_line, error.source) if own_line > 0 else (None, None)
            raise

    def _require_same_event(self, selection: Selection, y: str) -> None:
        """The event is the second level in order, so "good" is one beside "bad", and is none beside "late"."""
        label = selection.variable(y)
        if self._has_classes and label.kind == "text" and len(found := label.classes) == 2:
            first, event = self.classes_.tolist()
            if first == found[1] or event == found[0]:
                meant = f'{label.expression} == "{found[0]}"'
                raise ValueError(f"the model predicts '{event}', and the event of '{y}' is '{found[1]}': give '{meant}'")

    @property
    def _link(self) -> str:
        raise NotImplementedError

    @property
    def _has_classes(self) -> bool:
        raise NotImplementedError

    def _arguments(self) -> Arguments:
        """Checks the parameters, and gives them as glm.dml's arguments."""
        raise NotImplementedError

    def _class_weights(self, classes: list[Any]) -> Arguments:
        return {}

    def _finish_fit(self) -> None:
        """For what a kind of model keeps beside the coefficients."""

    def _solve(
        self, call: Call, procedure: str, rows: Mapping[str, Any], args: Arguments, pairs_are_common: bool
    ) -> Result:
        """A Hessian has a cell for each pair of features, which may rest on a few rows where no cell of a gradient does."""
        if pairs_are_common:
            try:
                return self._solve_with_hessian(call, procedure, rows, args)
            except errors.TooFewRows as error:
                # The gradients of least squares give all of X'X, and those of any fit give a thin pair's cell.
                if error.refusal and (self._link == "identity" or error.refusal.get("rule") == "FEW_ROWS_IN_PAIR"):
                    raise
                # A ridge on two sides' columns has no other way, so the site's refusal stands.
                with suppress(errors.CrossSiteRows):
                    return self._run_glm(call, procedure, rows, {**args, "hessian": False})
                raise
        return self._run_glm(call, procedure, rows, {**args, "hessian": False})

    def _solve_with_hessian(self, call: Call, procedure: str, rows: Mapping[str, Any], args: Arguments) -> Result:
        return self._run_glm(call, procedure, rows, args)

    def _run_glm(self, call: Call, procedure: str, rows: Mapping[str, Any], args: Arguments) -> Result:
        # A table of moments would have cells withheld, and each way round that takes a further round trip.
        force = None if args.get("hessian", True) else {"gram": "scan"}
        try:
            return call.run(procedure, {**rows, **args, "tolerance": self.tolerance}, self.tolerance, force)
        except errors.ScriptError as error:
            if UNDETERMINED in error.message:
                raise errors.NumericallyUnstable(UNDETERMINED, UNSTABLE, job_id=error.job_id) from None
            raise

    def _keep_coefficients(self, coefficients: Matrix, fold: str) -> None:
        """`fold` ends the names of the lines that the job printed of this model."""
        estimates, standard_errors = coefficients.T
        standard_errors = np.where(standard_errors > 0, standard_errors, np.nan)
        self.coef_, self.coef_stderr_ = estimates[:-1], standard_errors[:-1]
        self.intercept_, self.intercept_stderr_ = float(estimates[-1]), float(standard_errors[-1])
        # Other rounding changes these two without changing the fit, so they are printed and are not outputs.
        printed = dict(line.partition(": ")[::2] for line in self.result_.printed)
        self.n_iter_ = int(_own_value(printed.get(f"iterations{fold}", "1")))
        claimed = self.result_.estimated_error
        for output in ("coefficients", "slopes"):
            claimed[output] = max(claimed[output], _own_value(printed.get(f"error left{fold}", "0")))

    def _slopes(self, factor: float = 1.0) -> list[tuple[Encoder, Matrix]]:
        """What one unit of each of an encoder's features adds to the score, times the factor."""
        encoders = self._encoders + self._offsets
        slopes = factor * np.append(self.coef_, np.ones(len(self._offsets)))
        ends = np.cumsum([len(encoder.features) for encoder in encoders])
        return list(zip(encoders, np.split(slopes, ends[:-1]), strict=True))

    def _scores(self, selection: Selection) -> str:
        blocks, slopes, start = [], [], 0
        for encoder in self._encoders:
            blocks.append(encoder.basis_dml(selection.values(encoder.variable)))
            slopes += (encoder.loadings @ np.ravel(self.coef_)[start : start + len(encoder.features)]).tolist()
            start += len(encoder.features)
        shifts = [_dml.number(np.ravel(self.intercept_)[0]), *(selection.values(e.variable) for e in self._offsets)]
        combined = _dml.combination(selection.define(_dml.cbind(blocks)), slopes, term_by_term=self.across_sites_)
        return selection.define(" + ".join([combined, *shifts]))

    def _validate(self, call: Call, y: str, sample_weight: str | None, bins: Bins = 10) -> Any:
        args = {"weight": call.weight(sample_weight), **(bin_arguments(bins) if self._has_classes else {})}
        return validation.judged(self._measure(call, y, args), 0, y, bins, predictions_of(self) if self._has_classes else None)

    def _measure(self, call: Call, y: str, args: Mapping[str, Any], tolerance: float | None = None) -> Result:
        self._require_same_event(call.selection, y)
        if not self._has_classes and args.get("measure") != "none":
            call.require_number("the label", y)
        label = call.label(y, self._has_classes) | {"classes": self._has_classes}
        return self._run_on_scores(call, "validate", {**label, **args}, tolerance)

    def _run_on_scores(
        self, call: Call, procedure: str, args: Mapping[str, Any], tolerance: float | None = None
    ) -> Result:
        """Names the job that fitted the model. If that cannot serve, as when it has expired, the model is typed in."""
        self._require_not_beside(call.selection.dataset.name)
        variables, coefficients = [encoder.variable for encoder in self._encoders], np.append(self.coef_, self.intercept_)
        offset = call.column("offset", self._offsets[0].variable if self._offsets else None)
        args = {"offset": offset, "complete": self.impute is None, "across_sites": self.across_sites_, **args}
        stored, unusable = getattr(self, "in_job_", None), ""
        if stored and stored["coefficients"] == coefficients.tolist() and "actual_columns" not in args:
            call.columns(variables, stored["positions"])
            named = {"columns": stored["columns"], "model": f"job:{self.provenance_['job']}", "member": stored["member"]}
            try:
                return call.run(procedure, {**named, **args}, tolerance)
            except errors.ScriptError as error:
                if error.job_id is not None:
                    raise
                unusable = f" The job that fitted it cannot serve: {error.message}. {error.hint}"
        typed = {"columns": call.columns(variables), "model": typed_in(self._encoders, coefficients, self._link)}
        try:
            return call.run(procedure, {**typed, **args}, tolerance)
        except errors.PolicyDenied as denial:
            denial.hint = f"{denial.hint}{unusable}"
            raise

    def _require_not_beside(self, dataset: str) -> None:
        """Another dataset may take the place of the fit's, by its columns' names. One that stood beside it has other columns."""
        main, read = self.provenance_["dataset"], getattr(self, "datasets_read_", ())
        own = [column.name for column in self._inputs() if column.name.partition(".")[0] not in read]
        if own and dataset != main and dataset in read:
            raise ValueError(f"the model's '{own[0]}' is a column of '{main}', and not of '{dataset}'")

    def _require_classes(self, method: str) -> None:
        if not self._has_classes:
            raise ValueError(f"{method} needs a model of a label with two classes, which {self!r} is not")


def _own_value(printed: str) -> float:
    """Of a printed number, which is in the form `?(7+-4)` where other rounding changes it."""
    return float(printed.removeprefix("?(").partition("+-")[0])
