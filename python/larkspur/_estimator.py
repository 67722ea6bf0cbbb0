"""What the estimators share: scikit-learn's conventions, and the way from a script in scripts/ to a job."""

import inspect
import re
from collections.abc import Sequence
from importlib import resources
from typing import Any, Self

import numpy as np
from numpy.typing import ArrayLike

from ._labels import Matrix
from ._selection import Selection
from .client import Arguments, Client, connect
from .job import Result

READS = re.compile(r"^X = read\(\$X\)\n(y = read\(\$Y\)\n)?", re.MULTILINE)


class Estimator:
    client: Client | None
    tolerance: float | None

    def get_params(self, deep: bool = True) -> dict[str, Any]:
        return {name: getattr(self, name) for name in inspect.signature(type(self)).parameters}

    def set_params(self, **params: Any) -> Self:
        for name, value in params.items():
            if name not in self.get_params():
                raise ValueError(f"{type(self).__name__} has no parameter '{name}'")
            setattr(self, name, value)
        return self

    def __repr__(self) -> str:
        defaults = inspect.signature(type(self)).parameters
        given = self.get_params().items()
        changed = [f"{name}={value!r}" for name, value in given if name != "client" and value != defaults[name].default]
        return f"{type(self).__name__}({', '.join(changed)})"

    def __getstate__(self) -> dict[str, Any]:
        """A saved model must not carry its analyst's token."""
        return self.__dict__ | {"client": None}

    def _fit(
        self, script: str, args: Arguments, X: str, y: str | None, columns: Sequence[str] | None, where: str | None
    ) -> Result:
        """Runs a script from scripts/, with the chosen rows and columns in place of its reads."""
        client = self.client or connect()
        selection = Selection(client.datasets(), X, columns)
        text = (resources.files(__package__) / "scripts" / script).read_text(encoding="utf-8")
        text = READS.sub(lambda _: selection.script(y, where), text, count=1)
        self.result_ = client.run(text, args, tolerance=self.tolerance)
        self.feature_names_in_ = np.array(selection.features(y), dtype=object)
        self.n_features_in_ = len(self.feature_names_in_)
        return self.result_

    def _require_fit(self) -> None:
        if not hasattr(self, "result_"):
            raise ValueError(f"this {type(self).__name__} is not fitted yet")

    def _local_rows(self, X: ArrayLike) -> Matrix:
        """Rows that the analyst holds. A frame's columns are taken by name."""
        self._require_fit()
        if isinstance(X, str):
            raise TypeError("a value for each row cannot leave the sites: give an array or a frame of your own")
        frame: Any = X
        rows = np.asarray(frame[list(self.feature_names_in_)] if hasattr(X, "columns") else X, dtype=np.float64)
        if rows.ndim != 2 or rows.shape[1] != self.n_features_in_:
            raise ValueError(f"expected rows of {self.n_features_in_} columns, not the shape {rows.shape}")
        return rows
