"""What the estimators share: scikit-learn's conventions, and the job that prepares their columns."""

import inspect
import json
import math
import os
import re
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import date
from pathlib import Path
from typing import Any, ClassVar, NamedTuple, Self

import numpy as np

from . import _able, _arguments, _encoders, errors
from ._bins import warn_if_moved
from ._coding import coded_columns
from ._encoders import Binned, Encoder, Numeric
from ._faults import unfilled
from ._labels import Matrix, labelled
from ._lenders import Choice
from ._library import Call
from ._migration import FORMAT, migrated
from ._preparation import Preparation
from ._repairs import Repairs, repairs_among, report
from ._selection import Selection, Variable
from ._snapshot import Snapshot
from ._stored import encoders_in
from .catalog import Column
from .client import Client, connect
from .job import Result


class Prepared(NamedTuple):
    """What the first job of a fit has learned, for each model. `args` hand it to the second."""

    args: dict[str, Any]
    encoders: list[list[Encoder]]
    rows: list[int]
    pairs_are_common: bool
    repairs: Repairs


@dataclass(kw_only=True, eq=False, repr=False)
class Estimator(Preparation):
    tolerance: float | None = None
    client: Client | None = None

    kinds: ClassVar[dict[str, type["Estimator"]]] = {}

    def __init_subclass__(cls) -> None:
        Estimator.kinds.setdefault(cls.__name__, cls)

    def get_params(self, deep: bool = True) -> dict[str, Any]:
        return {name: getattr(self, name) for name in inspect.signature(type(self)).parameters}

    def set_params(self, **params: Any) -> Self:
        for name, value in params.items():
            if name not in self.get_params():
                raise ValueError(f"{type(self).__name__} has no parameter '{name}'")
            setattr(self, name, value)
        return self

    def preprocess(self, X: Any) -> Any:
        """The features that the model makes of one's own raw rows."""
        features = self._features(X)
        return labelled(features, X.index if hasattr(X, "iloc") else range(len(features)), list(self.feature_names_))

    @property
    def transforms_(self) -> dict[str, str]:
        """What is done to each column, in words."""
        self._require_fit()
        return {encoder.variable.name: _encoders.describe(encoder) for encoder in self._encoders}

    def save(self, file: str | os.PathLike[str]) -> None:
        """Writes the fitted model as JSON, for `larkspur.load`. It holds no token and no code."""
        self._require_fit()
        fitted = {name: value for name, value in vars(self).items() if name.endswith("_") and name != "result_"}
        saved = {
            "format": FORMAT,
            "model": type(self).__name__,
            "parameters": self.get_params() | {"client": None},
            "lenders": [choice._asdict() for choice in self.client._choices] if self.client else [],
            "where_able": bool(self.client and self.client._able),
            "encoders": [_encoders.to_plain(encoder) for encoder in self._encoders],
            "offsets": [_encoders.to_plain(encoder) for encoder in self._offsets],
            "fitted": fitted,
        }
        Path(file).write_text(json.dumps(_to_json(saved), indent=1, allow_nan=False), encoding="utf-8")

    def __repr__(self) -> str:
        defaults = inspect.signature(type(self)).parameters
        given = self.get_params().items()
        changed = [f"{n}={value!r}" for n, value in given if n != "client" and repr(value) != repr(defaults[n].default)]
        return f"{type(self).__name__}({', '.join(changed)})"

    def _snapshot(self) -> Snapshot:
        return Snapshot(self.client or connect())

    def _call(self, dataset: str, where: str | None) -> Call:
        return Call(self._snapshot(), dataset, where)

    def _forget_fit(self) -> None:
        for name in [name for name in vars(self) if name.endswith("_")]:
            delattr(self, name)
        self._offsets: list[Encoder] = []

    def _prepare(self, call: Call, variables: list[Variable], chosen: bool, args: Mapping[str, Any]) -> Prepared:
        result = call.run("prepare", {"columns": call.columns(variables), **self._preparation(variables), **args})
        return self._prepared(call, variables, chosen, result)

    def _prepared(self, call: Call, variables: list[Variable], chosen: bool, result: Result) -> Prepared:
        """A column that some site would refuse is an error if it was chosen. Otherwise it is left out, with a warning."""
        is_empty = "model_encoding" not in result
        repairs = repairs_among(call.findings(result))
        report(repairs, is_empty)
        blank, refused = (
            ", ".join(f"'{variable.name}'" for variable, found, _ in call.findings(result) if found == problem)
            for problem in ("has no feature", "varies in a few rows")
        )
        if blank:
            problem = f"{blank} cannot be used: no value is present, or all had to be merged into one bin"
            if is_empty and not refused:
                remedy = 'Each lender needs 50 rows in every bin, and of each class for encoding="woe". Widen `where`.'
                raise errors.TooFewRows(problem, remedy)
            _arguments.warn(f"left out of the model: {problem}")
        if refused:
            problem = f"at some lender, a few rows make up nearly all the variation in {refused}"
            if chosen or is_empty:
                call.question.uneven = [one for one, found, _ in call.findings(result) if found == "varies in a few rows"]
                remedy = 'For a long tail, try winsorize=0.01, a logarithm or encoding="woe".'
                raise errors.TooFewRows(problem, f"{remedy} Otherwise leave it out of `columns`.")
            _arguments.warn(f"left out of the model: {problem}")
        encoders = encoders_in(result, variables)
        for encoder in (encoder for own in encoders for encoder in own if isinstance(encoder, Binned)):
            warn_if_moved(self._bins(encoder.variable), encoder.bins)
            if encoder.variable.levels and encoder.features and not encoder.woe and " | " in encoder.labels[0]:
                _arguments.warn(
                    f"the reference of '{encoder.variable.name}' is '{encoder.labels[0]}', since a level has too few "
                    "rows at some lender. Leave that lender out to keep them apart."
                )
        handed = {"columns": call.columns(variables), "model": f"job:{result.job_id}"}
        return Prepared(handed, encoders, list(map(round, result["rows"].flat)), bool(result["model_pairs"].all()), repairs)

    def _keep_fit(self, selection: Selection, result: Result, encoders: list[Encoder], rows: int, repairs: Repairs) -> None:
        self.result_ = result
        self.repairs_ = repairs
        self._encoders = encoders
        self.left_out_ = _able.left_out()
        self.datasets_read_ = sorted(selection.datasets_read | {selection.dataset.name})
        self.as_of_ = dict(result.as_of)
        self.feature_names_in_ = np.array([column.name for column in self._inputs()], dtype=object)
        self.short_names_ = {name: short for name in self.feature_names_in_ if (short := selection.short_name(name))}
        self.n_features_in_ = len(self.feature_names_in_)
        self.feature_names_ = np.array([name for encoder in encoders for name in encoder.features], dtype=object)
        self.provenance_ = {
            "dataset": selection.dataset.name,
            "where": selection.where,
            "rows": rows,
            "job": self.result_.job_id,
            "versions": self.result_.versions,
        }

    def _require_fit(self) -> None:
        if not hasattr(self, "provenance_"):
            raise ValueError(f"this {type(self).__name__} is not fitted yet")

    def _inputs(self) -> list[Column]:
        terms = [encoder.variable.term for encoder in self._encoders + self._offsets]
        return list(dict.fromkeys(column for term in terms for column in term.columns()))

    def _features(self, X: Any) -> Matrix:
        self._require_fit()
        return self._transformed(X, self._encoders)

    def _transformed(self, X: Any, encoders: list[Encoder]) -> Matrix:
        columns = coded_columns(X, self._inputs(), getattr(self, "short_names_", None))
        values = [encoder.variable.term.values(columns) for encoder in encoders]
        for encoder, cells in zip(encoders, values):
            if self._needs_every_cell(encoder) and np.isnan(cells).any():
                raise ValueError(f"{unfilled(encoder.variable)}. Fill them in, or leave those rows out.")
        return np.hstack([encoder.transform(cells) for encoder, cells in zip(encoders, values)])

    def _needs_every_cell(self, encoder: Encoder) -> bool:
        if isinstance(encoder, Numeric):
            return self.impute is None or math.isnan(encoder.fill)
        return self.impute is None and not any(part.missing for part in encoder.bins)


def load(file: str | os.PathLike[str], client: Client | None = None) -> Any:
    """Reads a model that `save` wrote. It needs a connection only to be validated at the sites.

    Without a `client` it uses the default connection, with the `only`, `without` and `where_able` that its own client had.
    """
    try:
        saved = migrated(json.loads(Path(file).read_text(encoding="utf-8"), object_hook=_from_json))
        if client is None and (saved.get("lenders") or saved.get("where_able")):
            client = Client(None, [Choice(**choice) for choice in saved["lenders"]], able=bool(saved.get("where_able")))
        model = Estimator.kinds[saved["model"]](**saved["parameters"] | {"client": client})
        model._encoders = [_encoders.from_plain(plain) for plain in saved["encoders"]]
        model._offsets = [_encoders.from_plain(plain) for plain in saved["offsets"]]
        model.left_out_ = []
        model.repairs_ = {}
        model.as_of_ = dict.fromkeys(saved["fitted"]["provenance_"]["versions"])
        vars(model).update({name: value for name, value in saved["fitted"].items() if name.endswith("_")})
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise ValueError(f"{file} is not a saved model: {error}") from None
    return model


def _to_json(value: Any) -> Any:
    """JSON has no arrays of NumPy's, no infinities and no keys but strings."""
    match value:
        case np.ndarray():
            return {"array": _to_json(value.tolist()), "dtype": value.dtype.str}
        case np.generic():
            return _to_json(value.item())
        case date():
            return {"date": value.isoformat()}
        case float() if not math.isfinite(value):
            return {"float": str(value)}
        case Mapping() if not all(isinstance(key, str) and key not in ("array", "date", "float", "pairs") for key in value):
            return {"pairs": _to_json(list(value.items()))}
        case Mapping():
            return {key: _to_json(item) for key, item in value.items()}
        case list() | tuple() | range():
            return [_to_json(item) for item in value]
    return value


def _from_json(plain: dict[str, Any]) -> Any:
    match plain:
        case {"array": list(cells), "dtype": str(dtype)}:
            return np.array(cells, dtype=dtype)
        case {"float": "inf" | "-inf" | "nan" as text}:
            return float(text)
        case {"date": str(day)} if len(plain) == 1 and re.fullmatch(r"\d{4}-\d\d-\d\d", day):
            return date.fromisoformat(day)
        case {"pairs": list(pairs)}:
            return dict(pairs)
    return plain
