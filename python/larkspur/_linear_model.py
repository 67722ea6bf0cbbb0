"""What the models with a linear predictor share: the fit by glm.dml, and scoring here and at the sites."""

import copy
import math
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Self

import numpy as np

from . import _arguments, _dml, errors, stability, validation
from ._bins import Bins
from ._classing import Label, binary_label, classes_of
from ._encoders import Encoder, Numeric
from ._estimator import Estimator, require_finite
from ._expressions import chain
from ._labels import Matrix, table
from ._links import LINKS
from ._selection import Columns, Computed, Selection
from ._snapshot import restarting
from ._survey import UNSTABLE, Question, Survey, Task, ask, in_own_terms, probe, together
from .client import Arguments
from .job import Result
from .scorecard import Scorecard

UNDETERMINED = "the columns do not determine the coefficients"
"""With which glm.dml stops."""


@dataclass(kw_only=True, eq=False, repr=False)
class LinearModel(Estimator):
    max_iter: int = 100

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
        return self._fit(self._survey(X, where), y, columns, sample_weight, offset)

    def _fit(self, survey: Survey, y: str, columns: Columns, sample_weight: str | None, offset: str | None) -> Self:
        self._forget_fit()
        _arguments.whole_number("max_iter", self.max_iter, 1)
        args = {"max_iter": self.max_iter, **self._arguments()}
        variables = survey.selection.variables(columns, but=[y, sample_weight, offset])
        self._check_preparation(variables, self._has_classes)
        if y in [variable.name for variable in variables]:
            raise ValueError(f"'{y}' is the label, so it cannot also be among the columns")

        numbers = {"y": None if self._has_classes else y, "weight": sample_weight, "offset": offset}
        numbers = {role: name for role, name in numbers.items() if name is not None}
        tasks: list[Task[Any]] = [_complete_numbers(survey, role, name) for role, name in numbers.items()]
        *found, label = survey.run(together([*tasks, self._label(survey, y)]))
        values = {"weight": "1", "offset": "0"} | dict(zip(numbers, found))
        if label is not None:
            values |= {"y": label.values, "weight": self._weights(survey, label, values["weight"])}

        encoders = self._prepare(survey, variables, label, chosen=columns is not None, weights=sample_weight)
        self._offsets = [] if offset is None else [Numeric(survey.selection.variable(offset), math.nan)]
        self._solve(survey, args, encoders, values)
        self._keep(label)
        used = [survey.selection.variable(y), *(encoder.variable for encoder in encoders)]
        self.across_sites_ = len({survey.selection.sites(variable) for variable in used}) > 1
        return self

    def summary(self) -> Any:
        """The coefficients, with standard errors and two-sided tests by the normal law. The intercept comes last.

        Where a standard error is not known, it and its test are NaN.
        """
        self._require_fit()
        estimate, error = np.append(self.coef_, self.intercept_), np.append(self.coef_stderr_, self.intercept_stderr_)
        columns = {"coefficient": estimate, "std_error": error, "z": estimate / error}
        columns["p_value"] = np.array([math.erfc(abs(z) / math.sqrt(2)) for z in columns["z"]])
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

    @restarting
    def validate(self, X: str, y: str, *, where: str | None = None, bins: Bins = 10) -> Any:
        """A `Validation` for a label of two classes, and otherwise a `RegressionValidation`. Rows are not weighted."""
        self._require_fit()
        return self._validate(self._survey(X, where), y, bins)

    @restarting
    def score(self, X: str, y: str, *, where: str | None = None) -> float:
        """At the sites: the share of labels that the likelier class gets right, or otherwise R squared."""
        self._require_fit()
        survey = self._survey(X, where)
        if not self._has_classes:
            return float(self._validate(survey, y).r2)
        # At even odds the first class is predicted.
        script = 'write(mean((prediction - 0.5 - 1e-100) * (y - 0.5) > 0), "right")'
        with in_own_terms(survey.selection):
            return float(self._evaluate(survey, script, y, {}, None)["right"].item())

    @restarting
    def log_likelihood(self, X: str, y: str, *, where: str | None = None) -> float:
        """Of a label of two classes, for AIC or a likelihood-ratio test. Rows are not weighted."""
        self._require_classes("log_likelihood")
        self._require_fit()
        survey = self._survey(X, where)
        self._require_scorable(survey)
        self._require_same_event(survey, y)
        label = survey.run(binary_label(survey, y))
        total = validation.log_loss(label, self._logs(self._scores(survey.selection)))
        [loss] = survey.run(ask(Question(f"as.matrix({total})")))
        if not math.isfinite(loss):
            require_finite(survey, self._encoders)
        return -float(loss)

    @restarting
    def psi(
        self,
        X: str,
        *,
        expected: str | None = None,
        actual: str | None = None,
        actual_dataset: str | None = None,
        bins: Bins = 10,
    ) -> stability.Stability:
        """The stability of the predictions between two cohorts, as `Client.psi` gives a column's."""
        self._require_fit()
        surveys = stability.cohorts(self._snapshot(), X, expected, actual, actual_dataset)
        for survey in surveys:
            self._require_scorable(survey)
        inputs = chain("Add", [encoder.variable.term for encoder in self._encoders + self._offsets])
        return stability.compare(surveys, Computed("prediction", inputs, self._predictions), bins)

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
        return self._evaluate(self._survey(X, where), script, y, columns or {}, args)

    def _evaluate(
        self, survey: Survey, script: str, y: str, columns: Mapping[str, str], args: Arguments | None
    ) -> Result:
        self._require_scorable(survey)
        self._require_same_event(survey, y)
        selection = survey.selection
        tasks: list[Task[Any]] = [self._label(survey, y), self._require_scores(survey)]
        label, _ = survey.run(together(tasks))
        values = {
            "X": _dml.cbind(encoder.features_dml(selection.values(encoder.variable)) for encoder in self._encoders),
            "y": label.values if label else selection.values(selection.variable(y)),
            "score": self._scores(selection),
            "prediction": self._predictions(selection),
        }
        further = {name: selection.values(selection.variable(column)) for name, column in columns.items()}
        for name in further:
            if not name.isidentifier() or name in values or selection.defines(name):
                raise ValueError(f"'{name}' cannot name a column in the script: choose another word")
        lines = "".join(f"{name} = {dml}\n" for name, dml in (values | further).items())
        prefix = f"# Evaluates a fitted {type(self).__name__}.\n{selection.script()}{lines}"
        try:
            return survey.snapshot.run(prefix + script, selection.datasets_read, args, tolerance=self.tolerance)
        except errors.LarkspurError as error:
            own_line = (error.line or 0) - prefix.count("\n")
            error.line, error.source = (own_line, error.source) if own_line > 0 else (None, None)
            raise

    def _require_same_event(self, survey: Survey, y: str) -> None:
        """The event is the second level in order, so "good" is one beside "bad", and is none beside "late"."""
        label = survey.selection.variable(y)
        if self._has_classes and label.kind == "text" and len(found := list(classes_of(label))) == 2:
            first, event = self.classes_.tolist()
            if first == found[1] or event == found[0]:
                meant = f'{label.expression} == "{found[0]}"'
                raise ValueError(f"the model predicts '{event}', and the event of '{y}' is '{found[1]}': give '{meant}'")

    def _require_scores(self, survey: Survey) -> Task[None]:
        """Infinite cells may cancel, and a comparison would pass over the missing score in silence."""
        selection, variables = survey.selection, [encoder.variable for encoder in self._encoders + self._offsets]
        if len(set(map(selection.sites, variables))) == 1 and not selection.is_filtered_elsewhere(variables[0]):
            [missing] = yield from ask(probe(f"is.nan({self._scores(selection)})", 1))
            if missing != 0:
                remedy = 'Leave them out, as with "notna(ratio / 1)" in `where`.'
                raise errors.ScriptError("some rows have infinite values that leave them no score", remedy)

    @property
    def _link(self) -> str:
        raise NotImplementedError

    @property
    def _has_classes(self) -> bool:
        raise NotImplementedError

    def _arguments(self) -> Arguments:
        """Checks the parameters, and gives them as glm.dml's arguments."""
        raise NotImplementedError

    def _label(self, survey: Survey, name: str) -> Task[Label | None]:
        return (yield from binary_label(survey, name)) if self._has_classes else None

    def _weights(self, survey: Survey, label: Label, weights: str) -> str:
        return weights

    def _solve(self, survey: Survey, args: Arguments, encoders: list[Encoder], values: Mapping[str, str]) -> None:
        """A Hessian has a cell for each pair of features, which may rest on a few rows where no cell of a gradient does."""
        values = {**values, "widths": _dml.row(len(encoder.features) for encoder in encoders)}
        if self._pairs_are_common(survey, encoders):
            with suppress(errors.TooFewRows):
                return self._solve_with_hessian(survey, args, encoders, values)
        self._run_glm(survey, {**args, "hessian": False}, encoders, values)

    def _solve_with_hessian(
        self, survey: Survey, args: Arguments, encoders: list[Encoder], values: Mapping[str, str]
    ) -> None:
        self._run_glm(survey, args, encoders, values)

    def _run_glm(self, survey: Survey, args: Arguments, encoders: list[Encoder], values: Mapping[str, str]) -> None:
        if self.tolerance is not None:
            args = {**args, "tolerance": self.tolerance}
        try:
            self._run(survey, "glm.dml", args, encoders, values)
        except errors.ScriptError as error:
            if UNDETERMINED in error.message:
                raise errors.NumericallyUnstable(UNDETERMINED, UNSTABLE, job_id=error.job_id) from None
            raise

    def _keep(self, label: Label | None) -> None:
        estimates, standard_errors = self.result_["coefficients"].T
        standard_errors = np.where(standard_errors > 0, standard_errors, np.nan)
        self.coef_, self.coef_stderr_ = estimates[:-1], standard_errors[:-1]
        self.intercept_, self.intercept_stderr_ = float(estimates[-1]), float(standard_errors[-1])
        # Other rounding changes these two without changing the fit, so they are printed and are not outputs.
        printed = dict(line.split(": ") for line in self.result_.printed)
        self.n_iter_ = int(printed.get("iterations", 1))
        claimed = self.result_.estimated_error
        claimed["coefficients"] = max(claimed["coefficients"], float(printed.get("error left", 0)))
        if label is not None:
            self.classes_ = np.array(label.classes)

    def _scores(self, selection: Selection) -> str:
        blocks, slopes, start = [], [], 0
        for encoder in self._encoders:
            blocks.append(encoder.basis_dml(selection.values(encoder.variable)))
            slopes += (encoder.loadings @ np.ravel(self.coef_)[start : start + len(encoder.features)]).tolist()
            start += len(encoder.features)
        shifts = [_dml.number(np.ravel(self.intercept_)[0]), *(selection.values(e.variable) for e in self._offsets)]
        combined = _dml.combination(selection.define(_dml.cbind(blocks)), slopes, term_by_term=self.across_sites_)
        return selection.define(" + ".join([combined, *shifts]))

    def _predictions(self, selection: Selection) -> str:
        return selection.define(LINKS[self._link].dml(self._scores(selection)))

    def _logs(self, scores: str) -> tuple[str, str]:
        logs_dml = LINKS[self._link].logs_dml
        assert logs_dml is not None, "every link for two classes has them"
        return logs_dml(scores)

    def _validate(self, survey: Survey, y: str, bins: Bins = 10) -> Any:
        self._require_scorable(survey)
        self._require_same_event(survey, y)
        tied = not (np.any(self.coef_) or self._offsets)
        return self._validate_scores(survey, self._scores(survey.selection), y, bins, tied)

    def _validate_scores(self, survey: Survey, scores: str, y: str, bins: Bins, tied: bool = False) -> Any:
        predictions = survey.selection.define(LINKS[self._link].dml(scores))
        if self._has_classes:
            sites = survey.selection.sites(self._encoders[0].variable)
            return validation.of_scores(survey, predictions, sites, y, bins, self._logs(scores), tied)
        survey.run(_complete_numbers(survey, "y", y))
        return validation.of_predictions(survey, predictions, y, self.across_sites_)

    def _require_classes(self, method: str) -> None:
        if not self._has_classes:
            raise ValueError(f"{method} needs a model of a label with two classes, which {self!r} is not")


def _complete_numbers(survey: Survey, role: str, name: str) -> Task[str]:
    argument = {"y": "the label", "weight": "sample_weight", "offset": "offset"}[role]
    variable = survey.selection.variable(name)
    if variable.kind == "text":
        raise ValueError(f"{argument} must be a number, and '{name}' is text")

    def faults(own: Survey) -> Task[Matrix]:
        values = own.selection.values(variable)
        least = 0 if role == "weight" else "-Inf"
        tests = [f"is.nan({values})", f"abs({values}) == Inf", f"{values} < {least}"]
        tests += [f"{values} > 0"] * (role == "weight")
        return ask(probe(_dml.cbind(tests), len(tests)))

    missing, infinite, negative, *positive = yield from survey.at_sites_of(variable, faults)
    if missing != 0:
        raise errors.ScriptError(f"{argument} '{name}' has missing values", variable.hint_to_filter)
    if infinite != 0:
        raise errors.ScriptError(
            f"{argument} '{name}' has infinite values", f'Add "notna(({variable.expression}) / 1)" to `where`.'
        )
    if negative != 0:
        raise errors.ScriptError(f"{argument} '{name}' has negative values")
    if positive == [0]:
        raise errors.ScriptError(f"every weight is 0 in '{name}'")
    return survey.selection.values(variable)
