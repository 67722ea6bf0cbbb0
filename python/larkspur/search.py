"""Searches among a model's penalties, or among its columns. Each is one job, and then a fit of what it found."""

import itertools
from collections.abc import Iterable, Mapping
from dataclasses import KW_ONLY, dataclass
from typing import Any, Self

import numpy as np

from . import _arguments, _dml, errors
from ._labels import table
from ._linear_model import Fit, LinearModel
from ._preparation import DEFAULT_BINS
from ._selection import Columns
from ._snapshot import restarting
from .model_selection import folds_of, unfitted

PENALTIES = {"C": "Cs", "alpha": "alphas", "l1_ratio": "l1_ratios"}
"""The parameters that a grid may vary, each with its argument of select.dml."""


@dataclass(eq=False)
class _Search:
    estimator: LinearModel
    _: KW_ONLY
    cv: int = 5
    seed: int = 0
    scoring: str | None = None
    refit: bool = True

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
        """Takes what the estimator's `fit` takes. `sample_weight` weighs the rows in the fits and in their scores."""
        for name in [name for name in vars(self) if name.endswith("_")]:
            delattr(self, name)
        _arguments.true_or_false("refit", self.refit)
        model = self._first_model()
        call = model._call(X, where)
        model, columns = self._search(model, model._checked(call, y, columns, sample_weight, offset), columns)
        if self.refit:
            model._fit([model], model._checked(call, y, columns, sample_weight, offset))
            self.best_estimator_ = model
        return self

    def _first_model(self) -> LinearModel:
        return unfitted(self.estimator)

    def _search(self, model: LinearModel, fit: Fit, columns: Columns) -> tuple[LinearModel, Columns]:
        """Gives the best model, not yet fitted, and its columns."""
        raise NotImplementedError

    def _select(self, model: LinearModel, fit: Fit, args: Mapping[str, Any]) -> None:
        across_sites = len({fit.call.selection.sites(variable) for variable in [fit.label, *fit.variables]}) > 1
        self.result_, _ = model._prepare_and_solve(fit, "select", {**args, "across_sites": across_sites})


@dataclass(eq=False)
class GridSearchCV(_Search):
    """Cross-validates each combination of the penalties in `param_grid`, such as {"C": [0.01, 0.1, 1]}.

    The score is minus the log loss, or for a label that is a number, minus the mean squared error.
    """

    param_grid: Mapping[str, Iterable[float]]

    def _first_model(self) -> LinearModel:
        return unfitted(self.estimator).set_params(**self._candidates()[0])

    def _search(self, model: LinearModel, fit: Fit, columns: Columns) -> tuple[LinearModel, Columns]:
        _arguments.one_of("scoring", self.scoring, (None, _loss_name(model)))
        grid = self._candidates()
        try:
            return self._best_of(grid, model, fit), columns
        except errors.PolicyDenied as denial:
            rounded = [{name: float(f"{value:.0e}") for name, value in point.items()} for point in grid]
            if rounded == grid or denial.refusal.get("rule") != "NOT_ROUND":
                raise
        pairs = [(old[name], new[name]) for old, new in zip(grid, rounded, strict=True) for name in old]
        changes = dict.fromkeys(f"{old:.4g} to {new:g}" for old, new in pairs if old != new)
        _arguments.warn(f"the sites admit penalties of one significant digit, so these were rounded: {', '.join(changes)}")
        rounded = [point for at, point in enumerate(rounded) if point not in rounded[:at]]
        return self._best_of(rounded, model, fit), columns

    def _best_of(self, grid: list[dict[str, float]], model: LinearModel, fit: Fit) -> LinearModel:
        given: list[Mapping[str, Any]] = [unfitted(model).set_params(**params)._arguments() for params in grid]
        args = {plural: _dml.numbers(one.get(name, 0) for one in given) for name, plural in PENALTIES.items()}
        self._select(model, fit, {"folds": folds_of(self.cv, self.seed), **args})
        scores = -self.result_["losses"]
        means = scores.mean(axis=1)
        self.cv_results_ = {
            "params": grid,
            **{f"param_{name}": np.array([params[name] for params in grid]) for name in self.param_grid},
            **{f"split{fold}_test_score": own for fold, own in enumerate(scores.T)},
            "mean_test_score": means,
            "std_test_score": scores.std(axis=1),
            "rank_test_score": 1 + (means > means[:, None]).sum(axis=1),
        }
        self.best_index_ = int(means.argmax())
        self.best_params_, self.best_score_ = grid[self.best_index_], float(means.max())
        return model.set_params(**self.best_params_)

    def _candidates(self) -> list[dict[str, float]]:
        """In scikit-learn's order. A last digit, which `logspace` may leave, is dropped: some sites take only one digit."""
        if not isinstance(self.param_grid, Mapping) or not self.param_grid:
            raise ValueError(f'param_grid must be a dict such as {{"C": [0.1, 1]}}, not {self.param_grid!r}')
        axes = {}
        for name, given in sorted(self.param_grid.items()):
            _arguments.one_of("a parameter in param_grid", name, PENALTIES)
            values = list(given) if isinstance(given, Iterable) else []
            if not values or not all(map(_arguments.is_number, values)):
                raise ValueError(f"param_grid needs a list of numbers for '{name}', not {given!r}")
            axes[name] = [float(f"{value:.15g}") for value in values]
        return [dict(zip(axes, point, strict=True)) for point in itertools.product(*axes.values())]


@dataclass(kw_only=True, eq=False)
class SequentialFeatureSelector(_Search):
    """Stepwise selection. Each step adds or drops the one column, with all its features, that gains the most.

    `direction` is "forward", "backward", or "both", which starts with no column and may also drop one. `scoring` is "aic"
    or "bic", or by default the cross-validated loss. With `n_features_to_select="auto"` a step must gain more than `tol`.
    """

    n_features_to_select: int | str = "auto"
    direction: str = "forward"
    tol: float = 0.0

    def get_support(self, indices: bool = False) -> Any:
        if not hasattr(self, "support_"):
            raise ValueError(f"this {type(self).__name__} is not fitted yet")
        return np.flatnonzero(self.support_) if indices else self.support_

    def get_feature_names_out(self) -> Any:
        chosen = self.get_support()
        return self.feature_names_in_[chosen]

    def _search(self, model: LinearModel, fit: Fit, columns: Columns) -> tuple[LinearModel, Columns]:
        has_likelihood = model._has_classes or fit.args["family"] == "gaussian"
        _arguments.one_of("scoring", self.scoring, (None, _loss_name(model), *("aic", "bic") * has_likelihood))
        _arguments.one_of("direction", self.direction, ("forward", "backward", "both"))
        _arguments.between("tol", self.tol, -1e300, 1e300)
        args: dict[str, Any] = {"direction": self.direction, "tol": _dml.numbers([self.tol])}
        if self.n_features_to_select != "auto":
            _arguments.whole_number('n_features_to_select, unless it is "auto",', self.n_features_to_select, 1)
            _arguments.between("n_features_to_select", self.n_features_to_select, 1, len(fit.variables))
            args["wanted"] = int(self.n_features_to_select)
        by_criterion = self.scoring in ("aic", "bic")
        args |= {"criterion": self.scoring} if by_criterion else {"folds": folds_of(self.cv, self.seed)}
        self._select(model, fit, args)
        chosen = self.result_["chosen"].round()
        names = np.array([variable.name for variable in fit.variables], dtype=object)
        changes = np.diff(chosen, axis=0, prepend=0)
        steps = {
            "added": [", ".join(names[change > 0]) for change in changes],
            "dropped": [", ".join(names[change < 0]) for change in changes],
            "columns": chosen.sum(axis=1).astype(int),
            str(self.scoring) if by_criterion else "loss": self.result_["costs"][:, 0],
        }
        self.steps_ = table(steps, range(1, len(chosen) + 1))
        self.feature_names_in_, self.support_ = names, chosen[-1] > 0
        self.n_features_to_select_ = int(self.support_.sum())
        kept = list(self.get_feature_names_out())
        for option in ("encoding", "bins"):
            if isinstance(given := getattr(model, option), Mapping):
                setattr(model, option, {name: value for name, value in given.items() if name in kept})
        encodings = {variable: model._encoding(variable) for variable in fit.variables if variable.name in kept}
        model.monotonic = model.monotonic and "woe" in encodings.values()
        if all(encoding == "auto" or variable.levels for variable, encoding in encodings.items()):
            model.bins = DEFAULT_BINS
        return model, kept


def _loss_name(model: LinearModel) -> str:
    return "neg_log_loss" if model._has_classes else "neg_mean_squared_error"
