"""Principal components."""

from collections.abc import Sequence
from typing import Any, Self

from numpy.typing import ArrayLike

from ._estimator import Estimator
from ._labels import Matrix, labelled
from .client import Client


class PCA(Estimator):
    """scikit-learn's `StandardScaler` and then its `PCA`, or with `standardize=False` its `PCA` alone.

    After `fit`: `components_`, `explained_variance_`, `explained_variance_ratio_`, `mean_`, `scale_`, and `result_`,
    the job behind them. A component's sign is arbitrary. So is its direction where two have the same variance, and then
    the fit fails with `NumericallyUnstable`: ask for fewer.
    """

    def __init__(
        self,
        n_components: int | None = None,
        *,
        standardize: bool = True,
        tolerance: float | None = None,
        client: Client | None = None,
    ) -> None:
        self.n_components = n_components
        self.standardize = standardize
        self.tolerance = tolerance
        self.client = client

    def fit(self, X: str, y: None = None, *, columns: Sequence[str] | None = None, where: str | None = None) -> Self:
        """`X` names a dataset, and `where` a cohort, as in "vintage <= 7 and grade in (1, 2)"."""
        args: dict[str, int] = {"standardize": bool(self.standardize)}
        if self.n_components is not None:
            args["k"] = self.n_components
        result = self._fit("pca.dml", args, X, None, columns, where)
        self.components_ = result["components"]
        self.n_components_ = len(self.components_)
        self.explained_variance_ = result["variances"][:, 0]
        self.explained_variance_ratio_ = result["shares"][:, 0]
        self.mean_, self.scale_ = result["scaling"]
        return self

    def transform(self, X: ArrayLike) -> Matrix:
        scores: Matrix = (self._local_rows(X) - self.mean_) / self.scale_ @ self.components_.T
        return scores

    def summary(self) -> Any:
        """Each column's weight in each component."""
        self._require_fit()
        names = [f"pc{number + 1}" for number in range(self.n_components_)]
        return labelled(self.components_.T, list(self.feature_names_in_), names)
