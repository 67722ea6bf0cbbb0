"""Linear models. Each gives the coefficients that scikit-learn or statsmodels would give on the pooled features."""

from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass
from typing import Any

import numpy as np

from . import _arguments, errors
from ._library import Call
from ._linear_model import LinearModel
from .client import Arguments
from .job import Result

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
        return {"family": "gaussian", "link": "identity", "power": 0, "alpha": float(self.alpha), "sandwich": True}

    def _solve_with_hessian(self, call: Call, procedure: str, rows: Mapping[str, Any], args: Arguments) -> Result:
        """ridge.dml needs only X'X, which jobs share and which partners can build by masked exchange.

        Only glm.dml settles columns that are constant, or that depend on each other.
        """
        if rows["weight"] or rows["offset"] or procedure == "select":
            return self._run_glm(call, procedure, rows, args)
        try:
            if procedure == "crossfit":
                return call.run("crossfit", {**rows, "alpha": float(self.alpha), "ridge": True}, self.tolerance)
            return call.run("ridge", {**rows, "alpha": float(self.alpha)}, self.tolerance)
        except errors.NumericallyUnstable as unstable:
            try:
                return self._run_glm(call, procedure, rows, args)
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
        return {} if self.penalty is None or self.C == np.inf else {"C": float(self.C), "l1_ratio": float(ratio)}

    def _class_weights(self, classes: list[Any]) -> Arguments:
        if not isinstance(self.class_weight, Mapping):
            return {"balanced": self.class_weight == "balanced"}
        for name, weight in self.class_weight.items():
            _arguments.one_of("a class in class_weight", name, classes)
            _arguments.positive("a class's weight", weight)
        no, yes = (float(self.class_weight.get(name, 1)) for name in classes)
        return {"non_event_weight": no, "event_weight": yes}

    def _finish_fit(self) -> None:
        """scikit-learn's classifiers have a leading axis, for the classes."""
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

    def _finish_fit(self) -> None:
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
            "alpha": float(self.alpha),
            "l1_ratio": float(self.l1_ratio),
            "per_row": True,
        }
