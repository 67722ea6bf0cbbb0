"""Linear models. Each gives the coefficients that scikit-learn or statsmodels would give on the pooled features."""

from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass
from typing import Any

import numpy as np

from . import _arguments, _dml, errors
from ._classing import Label
from ._encoders import Encoder
from ._linear_model import LinearModel
from ._survey import Question, Survey, ask
from .client import Arguments

# Each family's power of the mean in its variance, and its links, of which the first is the default.
FAMILIES: dict[str, tuple[float | None, tuple[str, ...]]] = {
    "gaussian": (0, ("identity", "log", "inverse")),
    "binomial": (None, ("logit", "probit", "cloglog")),
    "quasibinomial": (None, ("logit", "probit", "cloglog")),
    "poisson": (1, ("log", "identity", "sqrt")),
    "gamma": (2, ("log", "inverse", "identity")),
    "inverse_gaussian": (3, ("log", "inverse", "identity")),
    "tweedie": (None, ("log", "identity")),
}


@dataclass(eq=False, repr=False)
class Ridge(LinearModel):
    """Least squares with an intercept, and the penalty `alpha * sum(coef_ ** 2)`.

    With `alpha=0` the standard errors are those of ordinary least squares. Otherwise they leave out the penalty's bias.
    """

    alpha: float = 1.0

    _link = "identity"
    _has_classes = False

    def _arguments(self) -> Arguments:
        _arguments.not_negative("alpha", self.alpha)
        return {"family": "gaussian", "link": "identity", "power": 0, "l2": float(self.alpha), "sandwich": True}

    def _solve_with_hessian(
        self, survey: Survey, args: Arguments, encoders: list[Encoder], values: Mapping[str, str]
    ) -> None:
        """ridge.dml needs only X'X, which jobs share and which partners can build by masked exchange.

        Only glm.dml settles columns that are constant, or that depend on each other.
        """
        if (values["weight"], values["offset"]) != ("1", "0"):
            return self._run_glm(survey, args, encoders, values)
        try:
            self._run(survey, "ridge.dml", {"alpha": float(self.alpha)}, encoders, {"y": values["y"]})
        except errors.NumericallyUnstable as unstable:
            try:
                self._run_glm(survey, args, encoders, values)
            except errors.CrossSiteRows:
                raise unstable from None


@dataclass(kw_only=True, eq=False, repr=False)
class LogisticRegression(LinearModel):
    """For a label of two classes, with an intercept that is not penalized. `C=inf` or `penalty=None` has no penalty."""

    C: float = 1.0
    penalty: str | None = "l2"
    l1_ratio: float | None = None
    class_weight: str | Mapping[Any, float] | None = None

    _link = "logit"
    _has_classes = True

    def predict(self, X: Any) -> Any:
        scores = self.decision_function(X)
        if np.isnan(scores).any():
            raise ValueError("some rows have infinite values that leave them no score, and so no class")
        return self.classes_[(scores > 0).astype(int)]

    def _arguments(self) -> Arguments:
        _arguments.positive("C", self.C)
        _arguments.one_of("penalty", self.penalty, ("l2", "l1", "elasticnet", None))
        if self.penalty == "elasticnet" or self.l1_ratio is not None:
            _arguments.between("l1_ratio", self.l1_ratio, 0, 1)
        if not isinstance(self.class_weight, Mapping):
            _arguments.one_of("class_weight, unless it is a dict,", self.class_weight, ("balanced", None))
        ratio = {"l2": 0.0, "l1": 1.0, "elasticnet": self.l1_ratio or 0.0, None: 0.0}[self.penalty]
        if self.l1_ratio not in (None, ratio):
            raise ValueError(f'l1_ratio={self.l1_ratio!r} needs penalty="elasticnet", not {self.penalty!r}')
        if self.penalty is None and self.C not in (1, np.inf):
            raise ValueError(f"C={self.C!r} is the inverse of a penalty's strength, and penalty is None")
        strength = 0.0 if self.penalty is None else 1 / self.C
        return {"l1": strength * ratio, "l2": strength * (1 - ratio)}

    def _weights(self, survey: Survey, label: Label, weights: str) -> str:
        if self.class_weight is None:
            return weights
        classes = f"(1 - {label.values})", label.values
        if isinstance(self.class_weight, Mapping):
            for name, weight in self.class_weight.items():
                _arguments.one_of("a class in class_weight", name, label.classes)
                _arguments.positive("a class's weight", weight)
            factors = [self.class_weight.get(name, 1) for name in label.classes]
        else:
            totals = np.array([survey.rows - label.events, label.events])
            if weights != "1":
                totals = survey.run(ask(Question(_dml.cbind(f"colSums({weights} * {rows})" for rows in classes), 2)))
            if not totals.all():
                raise errors.ScriptError(f"sample_weight is 0 in every row of one class of '{label.name}'")
            factors = list(totals.sum() / 2 / totals)
        no, yes = (f"{_dml.number(factor)} * {rows}" for factor, rows in zip(factors, classes, strict=True))
        return f"{weights} * ({no} + {yes})"

    def _keep(self, label: Label | None) -> None:
        """scikit-learn's classifiers have a leading axis, for the classes."""
        super()._keep(label)
        for name in ("coef_", "coef_stderr_", "intercept_", "intercept_stderr_", "n_iter_"):
            setattr(self, name, np.array([getattr(self, name)]))


@dataclass(eq=False, repr=False)
class GLM(LinearModel):
    """A generalized linear model with an intercept.

    It minimizes `deviance / (2 * n) + alpha * (l1_ratio * sum(abs(coef_)) + (1 - l1_ratio) * sum(coef_ ** 2) / 2)`.
    `power` is that of the mean in the variance of the "tweedie" family.
    """

    family: str = "gaussian"
    link: str | None = None
    _: KW_ONLY
    alpha: float = 0.0
    l1_ratio: float = 0.0
    power: float = 1.5

    @property
    def _link(self) -> str:
        """That of the fit, if there is one, whatever has been set since."""
        return getattr(self, "link_", None) or self.link or FAMILIES[self.family][1][0]

    @property
    def _has_classes(self) -> bool:
        return getattr(self, "family_", self.family) == "binomial"

    def _keep(self, label: Label | None) -> None:
        super()._keep(label)
        self.family_, self.link_ = self.family, self._link

    def _arguments(self) -> Arguments:
        _arguments.one_of("family", self.family, FAMILIES)
        power, links = FAMILIES[self.family]
        _arguments.one_of(f"the link of the {self.family} family", self._link, links)
        _arguments.not_negative("alpha", self.alpha)
        _arguments.between("l1_ratio", self.l1_ratio, 0, 1)
        if self.family == "tweedie":
            _arguments.between("power", self.power, 1, 3)
        elif self.power not in (GLM.power, power) or self.power is None:
            raise ValueError(f'power={self.power!r} needs family="tweedie", not {self.family!r}')
        return {
            "family": self.family,
            "link": self._link,
            "power": float(self.power if power is None else power),
            "l1": float(self.alpha * self.l1_ratio),
            "l2": float(self.alpha * (1 - self.l1_ratio)),
            "per_row": True,
        }
