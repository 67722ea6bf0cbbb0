"""Ridge and logistic regression. Each gives the coefficients that scikit-learn's would give on the pooled rows."""

import math
from collections.abc import Sequence
from typing import Any, ClassVar, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._estimator import Estimator
from ._labels import Matrix, labelled
from ._selection import Selection
from .client import Arguments, Client, connect
from .job import Result


class _LinearModel(Estimator):
    _prediction: ClassVar[str]
    """In DML, from `score`."""

    def summary(self) -> Any:
        """The coefficients, with standard errors and two-sided tests by the normal law. The intercept comes last."""
        self._require_fit()
        estimate, error = self.result_["coefficients"].T
        z = np.divide(estimate, error, out=np.full_like(estimate, np.nan), where=error > 0)
        p = [math.erfc(abs(value) / math.sqrt(2)) for value in z]
        return labelled(
            np.column_stack([estimate, error, z, p]),
            [*self.feature_names_in_, "intercept"],
            ["coefficient", "std_error", "z", "p_value"],
        )

    def evaluate(
        self, script: str, X: str, y: str, *, where: str | None = None, args: Arguments | None = None
    ) -> Result:
        """Runs DML in which `X`, `y` and this model's `prediction` for each row of the cohort are defined."""
        self._require_fit()
        client = self.client or connect()
        *slopes, intercept = self.result_["coefficients"][:, 0].tolist()
        text = (
            f"# Evaluates a fitted {type(self).__name__}.\n"
            + Selection(client.datasets(), X, list(self.feature_names_in_)).script(y, where)
            + f'slopes = matrix("{" ".join(map(repr, slopes))}", rows = {len(slopes)}, cols = 1)\n'
            + f"score = X %*% slopes + {intercept!r}\n"
            + f"prediction = {self._prediction}\n"
        )
        return client.run(text + script, args, tolerance=self.tolerance)

    def _scores(self, X: ArrayLike) -> Matrix:
        rows = self._local_rows(X)
        coefficients = self.result_["coefficients"][:, 0]
        scores: Matrix = rows @ coefficients[:-1] + coefficients[-1]
        return scores


class Ridge(_LinearModel):
    """Least squares with an intercept, and the penalty `alpha * sum(coef_ ** 2)`.

    After `fit`: `coef_`, `intercept_`, `coef_stderr_`, `intercept_stderr_`, and `result_`, the job behind them.
    With `alpha=0` the standard errors are those of ordinary least squares. Otherwise they leave out the penalty's bias.
    """

    _prediction = "score"

    def __init__(self, alpha: float = 1.0, *, tolerance: float | None = None, client: Client | None = None) -> None:
        self.alpha = alpha
        self.tolerance = tolerance
        self.client = client

    def fit(self, X: str, y: str, *, columns: Sequence[str] | None = None, where: str | None = None) -> Self:
        """`X` names a dataset, `y` a column, and `where` a cohort, as in "vintage <= 7 and grade in (1, 2)"."""
        if not self.alpha >= 0:
            raise ValueError(f"alpha must be 0 or more, not {self.alpha}")
        table = self._fit("ridge.dml", {"alpha": float(self.alpha)}, X, y, columns, where)["coefficients"]
        self.coef_, self.coef_stderr_ = table[:-1].T
        self.intercept_, self.intercept_stderr_ = table[-1].tolist()
        return self

    def predict(self, X: ArrayLike) -> Matrix:
        return self._scores(X)

    def score(self, X: str, y: str, *, where: str | None = None) -> float:
        """R squared, computed at the sites."""
        script = 'write(cbind(colSums((y - prediction) ^ 2), colSums((y - mean(y)) ^ 2)), "squares")'
        residual, total = self.evaluate(script, X, y, where=where)["squares"][0]
        return float(1 - residual / total)


class LogisticRegression(_LinearModel):
    """For labels of 0 and 1, with an intercept, and the penalty `sum(coef_ ** 2) / (2 * C)`. `C=inf` has none.

    After `fit`: `coef_`, `intercept_`, `coef_stderr_`, `intercept_stderr_`, `n_iter_`, and `result_`, the job behind
    them. The standard errors come from the inverse of the penalized Hessian.
    """

    _prediction = "1 / (1 + exp(-score))"

    def __init__(
        self, *, C: float = 1.0, max_iter: int = 50, tolerance: float | None = None, client: Client | None = None
    ) -> None:
        self.C = C
        self.max_iter = max_iter
        self.tolerance = tolerance
        self.client = client

    def fit(self, X: str, y: str, *, columns: Sequence[str] | None = None, where: str | None = None) -> Self:
        """`X` names a dataset, `y` a column, and `where` a cohort, as in "vintage <= 7 and grade in (1, 2)"."""
        if not self.C > 0:
            raise ValueError(f"C must be more than 0, not {self.C}")
        result = self._fit("logistic.dml", {"reg": 1 / self.C, "max_iter": self.max_iter}, X, y, columns, where)
        table = result["coefficients"]
        self.coef_, self.coef_stderr_ = table[:-1].T[:, np.newaxis]
        self.intercept_, self.intercept_stderr_ = table[-1:].T
        self.classes_ = np.array([0, 1])
        # Rounding may add an iteration without changing the fit, so the count is printed and is not an output.
        self.n_iter_ = np.array([int(result.printed[-1].removeprefix("iterations: "))])
        return self

    def decision_function(self, X: ArrayLike) -> Matrix:
        return self._scores(X)

    def predict_proba(self, X: ArrayLike) -> Matrix:
        scores = self._scores(X)
        probabilities: Matrix = np.exp(-np.logaddexp(0, np.column_stack([scores, -scores])))
        return probabilities

    def predict(self, X: ArrayLike) -> NDArray[np.int64]:
        return (self._scores(X) > 0).astype(np.int64)

    def score(self, X: str, y: str, *, where: str | None = None) -> float:
        """The share of rows that `predict` gets right, computed at the sites."""
        return self.evaluate('write(mean(score * (y - 0.5) > 0), "right")', X, y, where=where)["right"].item()
