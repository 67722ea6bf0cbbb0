"""What the estimators share: scikit-learn's conventions, and the way from a script in scripts/ to a job."""

import inspect
import json
import math
import os
import re
from collections.abc import Mapping
from dataclasses import dataclass, replace
from importlib import resources
from pathlib import Path
from typing import Any, ClassVar, Self

import numpy as np

from . import _arguments, _dml, _encoders, errors
from ._classing import Label
from ._coding import coded_columns
from ._encoders import Encoder, Numeric
from ._labels import Matrix, labelled
from ._preparation import Preparation, require_fillable
from ._selection import Selection, Variable
from ._snapshot import Snapshot
from ._survey import Question, Survey, Task, ask, in_own_terms, optional, probe, together
from .catalog import Column
from .client import Arguments, Client, connect
from .job import Result

READS = re.compile(r"^X = read\(\$X\)\n(y = read\(\$Y\)\n)?(weight = 1\noffset = 0\nwidths = .*\n)?", re.MULTILINE)
FORMAT = 1

ROUNDING = 1e-12
"""A column whose variance is less may have only one value, and rounding in its mean."""

TINY = 1e-140
"""The variance of a column of smaller values may underflow."""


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

    def __getstate__(self) -> dict[str, Any]:
        """A saved model must not carry its analyst's token."""
        return self.__dict__ | {"client": None}

    def _snapshot(self) -> Snapshot:
        return Snapshot(self.client or connect())

    def _survey(self, dataset: str, where: str | None) -> Survey:
        """The only one of its call, since it has a snapshot of its own."""
        return Survey(self._snapshot(), dataset, where)

    def _forget_fit(self) -> None:
        for name in [name for name in vars(self) if name.endswith("_")]:
            delattr(self, name)
        self._offsets: list[Encoder] = []

    def _prepare(
        self, survey: Survey, variables: list[Variable], label: Label | None, chosen: bool, weights: str | None = None
    ) -> list[Encoder]:
        """A column that some site would refuse is an error if it was chosen. Otherwise it is left out, with a warning."""
        weight = None if weights is None else survey.selection.variable(weights)
        encoders = survey.run(together(self._learn(survey, variable, label, weight) for variable in variables))
        if blank := [encoder for encoder in encoders if not encoder.features]:
            problem = f"{_names(blank)} cannot be used: no value is present, or all had to be merged into one bin"
            if blank == encoders:
                remedy = 'Each lender needs 50 rows in every bin, and of each class for encoding="woe". Widen `where`.'
                raise errors.TooFewRows(problem, remedy)
            _arguments.warn(f"left out of the model: {problem}")
        encoders = [encoder for encoder in encoders if encoder.features]
        measured = survey.run(together(_with_spread(survey.selection, encoder) for encoder in encoders))
        encoders, spreads = [encoder for encoder, _ in measured], [spread for _, spread in measured]
        if refused := [encoder for encoder, spread in zip(encoders, spreads) if not np.isfinite(spread)]:
            require_finite(survey, refused)
            problem = f"at some lender, a few rows make up nearly all the variation in {_names(refused)}"
            if chosen or refused == encoders:
                remedy = 'For a long tail, try winsorize=0.01, a logarithm or encoding="woe".'
                raise errors.TooFewRows(problem, f"{remedy} Otherwise leave it out of `columns`.")
            _arguments.warn(f"left out of the model: {problem}")
        return [encoder for encoder in encoders if encoder not in refused]

    def _pairs_are_common(self, survey: Survey, encoders: list[Encoder]) -> bool:
        """Whether every site has enough rows, or none, in which two features are both other than zero.

        X'X and a Hessian have a cell for each pair. The scripts centre their columns, after which every row adds to every
        cell and the gate would pass it, although undoing the centring would lay bare the sum over a few rows.
        Pairs that span sites, or are filtered at others, are left to the masked product, whose certificates look through
        the centring.
        """
        selection = survey.selection
        encoders = [encoder for encoder in encoders if not selection.is_filtered_elsewhere(encoder.variable)]
        if all(isinstance(encoder, Numeric) and encoder.changes_nothing for encoder in encoders):
            return True
        zeros = survey.answer([probe(f"({_fitting_dml(selection, e)}) == 0", len(e.features)) for e in encoders])
        encoders = [encoder for encoder, found in zip(encoders, zeros) if (found != 0).any()]
        questions = []
        for sites in dict.fromkeys(selection.sites(encoder.variable) for encoder in encoders):
            questions += _pair_probes(selection, [e for e in encoders if selection.sites(e.variable) == sites])
        # A rare pair is likeliest among the columns with most levels, which come first, and one is enough.
        stages = [questions[:4], questions[4:]]
        return not any(stage and np.isnan(np.concatenate(survey.answer(stage))).any() for stage in stages)

    def _run(
        self, survey: Survey, script: str, args: Arguments, encoders: list[Encoder], values: Mapping[str, str]
    ) -> Result:
        """Runs a script from scripts/, with the prepared columns and these `values` in place of its reads."""
        selection = survey.selection
        blocks = [_fitting_dml(selection, encoder) for encoder in encoders]
        design = blocks[0] if len(blocks) == 1 else "cbind(" + ",\n          ".join(blocks) + ")"
        lines = "".join(f"{name} = {dml}\n" for name, dml in {"X": design, **values}.items())
        text = (resources.files(__package__) / "scripts" / script).read_text(encoding="utf-8")
        with in_own_terms(selection):
            text = READS.sub(lambda _: selection.script() + lines, text, count=1)
            self.result_ = survey.snapshot.run(text, selection.datasets_read, args, tolerance=self.tolerance)
        self._encoders = encoders
        self.feature_names_in_ = np.array([column.name for column in self._inputs()], dtype=object)
        self.short_names_ = {name: short for name in self.feature_names_in_ if (short := selection.short_name(name))}
        self.n_features_in_ = len(self.feature_names_in_)
        self.feature_names_ = np.array([name for encoder in encoders for name in encoder.features], dtype=object)
        self.provenance_ = {
            "dataset": selection.dataset.name,
            "where": selection.where,
            "rows": survey.rows,
            "job": self.result_.job_id,
            "versions": self.result_.versions,
        }
        return self.result_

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
                raise ValueError(f"{_unfilled(encoder)}. Fill them in, or leave those rows out.")
        return np.hstack([encoder.transform(cells) for encoder, cells in zip(encoders, values)])

    def _needs_every_cell(self, encoder: Encoder) -> bool:
        if isinstance(encoder, Numeric):
            return self.impute is None or math.isnan(encoder.fill)
        return self.impute is None and not any(part.missing for part in encoder.bins)

    def _require_scorable(self, survey: Survey) -> None:
        """Holds the sites' rows to what `_transformed` asks of one's own."""

        def check(encoder: Encoder) -> Task[None]:
            variable = encoder.variable
            [missing] = yield from survey.at_sites_of(
                variable, lambda own: ask(probe(f"is.nan({own.selection.values(variable)})", 1))
            )
            if missing != 0:
                remedy = f"{variable.hint_to_filter} Or fit with impute=<a number>."
                raise errors.ScriptError(_unfilled(encoder), remedy)

        tasks = [check(e) for e in self._encoders + self._offsets if self._needs_every_cell(e)]
        filled = [e.variable for e in self._encoders if isinstance(e, Numeric) and not self._needs_every_cell(e)]
        tasks += [require_fillable(survey, one) for one in filled if not survey.selection.is_filtered_elsewhere(one)]
        survey.run(together(tasks))


def load(file: str | os.PathLike[str], client: Client | None = None) -> Any:
    """Reads a model that `save` wrote. It needs a client only to be validated at the sites."""
    try:
        saved = json.loads(Path(file).read_text(encoding="utf-8"), object_hook=_from_json)
        if saved["format"] != FORMAT:
            raise ValueError(f"its format is {saved['format']}, and this client reads {FORMAT}")
        model = Estimator.kinds[saved["model"]](**saved["parameters"] | {"client": client})
        model._encoders = [_encoders.from_plain(plain) for plain in saved["encoders"]]
        model._offsets = [_encoders.from_plain(plain) for plain in saved["offsets"]]
        vars(model).update({name: value for name, value in saved["fitted"].items() if name.endswith("_")})
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise ValueError(f"{file} is not a saved model: {error}") from None
    return model


def _fitting_dml(selection: Selection, encoder: Encoder) -> str:
    return encoder.features_dml(selection.values(encoder.variable), fitting=True)


def _with_spread(selection: Selection, encoder: Encoder) -> Task[tuple[Encoder, Matrix]]:
    """The sum of the features' variances, which is NaN if a site refuses it."""
    blocks = [_fitting_dml(selection, encoder)]
    if isinstance(encoder, Numeric) and encoder.indicator:
        blocks.append(_fitting_dml(selection, replace(encoder, indicator=False)))
    variances = yield [optional(f"sum(colVars({block}))") for block in blocks]
    if isinstance(encoder, Numeric) and variances[-1] < ROUNDING:
        encoder = yield from _noting_constant(encoder, blocks[-1], variances[-1].item())
    return encoder, variances[0]


def _noting_constant(encoder: Numeric, block: str, variance: float) -> Task[Numeric]:
    """The scripts would also take for constant a column whose squares underflow, or that varies in its last two digits."""
    aggregates = f"mean({block})", f"mean(abs({block}))", f"sum(colVars({block} - mean({block})))"
    [mean], [size], [exact_variance] = yield list(map(optional, aggregates))
    name, expression = encoder.variable.name, encoder.variable.expression
    if 0 < size < TINY:
        remedy = f'Scale it, as in "({expression}) / {size:.0e}".'
        raise errors.NumericallyUnstable(f"the values of '{name}' are too small to be squared", remedy)
    if not math.sqrt(abs(variance)) < 1e-14 * abs(mean):
        return encoder
    if exact_variance > (1e-15 * mean) ** 2:
        remedy = f'Leave it out of `columns`, or centre it, as in "({expression}) - {mean:.15g}".'
        raise errors.NumericallyUnstable(f"the values of '{name}' differ only in their last digits", remedy)
    return replace(encoder, constant=float(mean))


def require_finite(survey: Survey, encoders: list[Encoder]) -> None:
    """As scikit-learn does. Only a stored column can fail this, since an infinite result counts as missing."""
    selection = survey.selection
    encoders = [e for e in encoders if isinstance(e, Numeric) and not selection.is_filtered_elsewhere(e.variable)]
    questions = [probe(f"rowSums(abs({_fitting_dml(selection, e)}) == Inf) > 0", 1) for e in encoders]
    for encoder, found in zip(encoders, survey.answer(questions) if questions else []):
        if found != 0:
            raise errors.ScriptError(
                f"'{encoder.variable.name}' has infinite values",
                f'To count them as missing, give "({encoder.variable.expression}) / 1" in its place. '
                'Or give encoding="woe" or "onehot", which put them in the outermost bins.',
            )


def _unfilled(encoder: Encoder) -> str:
    return f"'{encoder.variable.name}' has missing values, and this model has nothing to fill them with"


def _names(encoders: list[Encoder]) -> str:
    return ", ".join(f"'{encoder.variable.name}'" for encoder in encoders)


def _pair_probes(selection: Selection, encoders: list[Encoder]) -> list[Question]:
    encoders = sorted(encoders, key=lambda encoder: -len(encoder.features))
    blocks = [selection.define(f"({_fitting_dml(selection, encoder)}) != 0") for encoder in encoders]
    widths = [len(encoder.features) for encoder in encoders]
    questions = []
    for at in range(1, len(blocks)):
        earlier = selection.define(_dml.cbind(blocks[:at]))
        questions += [probe(f"{earlier} & {blocks[at]}[, {j + 1}]", sum(widths[:at])) for j in range(widths[at])]
    return questions


def _to_json(value: Any) -> Any:
    """JSON has no arrays of NumPy's, no infinities and no keys but strings."""
    match value:
        case np.ndarray():
            return {"array": _to_json(value.tolist()), "dtype": value.dtype.str}
        case np.generic():
            return _to_json(value.item())
        case float() if not math.isfinite(value):
            return {"float": str(value)}
        case Mapping() if not all(isinstance(key, str) and key not in ("array", "float", "pairs") for key in value):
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
        case {"pairs": list(pairs)}:
            return dict(pairs)
    return plain
