"""Principal components."""

from dataclasses import KW_ONLY, dataclass
from typing import Any, Self

from . import _arguments, errors
from ._estimator import Estimator
from ._labels import Matrix, labelled
from ._selection import Columns
from ._snapshot import restarting


@dataclass(eq=False, repr=False)
class PCA(Estimator):
    """scikit-learn's `StandardScaler` and then its `PCA`, or with `standardize=False` its `PCA` alone.

    After `fit`: `components_`, `explained_variance_`, `explained_variance_ratio_`, `mean_`, `scale_`, and `result_`,
    the job behind them. A component's sign is arbitrary. So is its direction where two have the same variance, and then
    the fit fails with `NumericallyUnstable`: ask for fewer.
    """

    n_components: int | None = None
    _: KW_ONLY
    standardize: bool = True

    @restarting
    def fit(self, X: str, y: None = None, columns: Columns = None, *, where: str | None = None) -> Self:
        """`X` names a dataset, and `where` a cohort, as in "age <= 30". By default, text columns are left out."""
        self._forget_fit()
        if y is not None:
            raise ValueError(f"a PCA takes no label: to choose columns, give columns={y!r}")
        _arguments.true_or_false("standardize", self.standardize)
        args: dict[str, int] = {"standardize": bool(self.standardize)}
        if self.n_components is not None:
            _arguments.whole_number("n_components", self.n_components, 1)
            args["k"] = self.n_components
        call = self._call(X, where)
        variables = [v for v in call.selection.variables(columns, features=True) if columns is not None or v.kind != "text"]
        if not variables:
            raise ValueError(f"every column of '{X}' is text: name those to be one-hot coded in `columns`")
        self._check_preparation(variables, has_classes=False)
        prepared = self._prepare(call, variables, columns is not None, {})
        result, [encoders] = call.run("pca", prepared.args | args, self.tolerance), prepared.encoders
        self._keep_fit(call.selection, result, encoders, prepared.rows[0], prepared.repairs)
        self.components_ = result["components"]
        self.n_components_ = len(self.components_)
        self.explained_variance_ = result["variances"][:, 0]
        self.explained_variance_ratio_ = result["shares"][:, 0]
        constants = [
            0 if at else getattr(one, "constant", None) or 0 for one in encoders for at in range(len(one.features))
        ]
        self.mean_, self.scale_ = result["scaling"][0] + constants, result["scaling"][1]
        return self

    def transform(self, X: Any) -> Matrix:
        scores: Matrix = (self._features(X) - self.mean_) / self.scale_ @ self.components_.T
        return scores

    def summary(self) -> Any:
        """Each column's weight in each component."""
        self._require_fit()
        names = [f"pc{number + 1}" for number in range(self.n_components_)]
        return labelled(self.components_.T, list(self.feature_names_), names)
