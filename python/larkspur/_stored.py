"""A fitted model as the library has it. features.dml describes the table."""

import math
from collections.abc import Sequence

import numpy as np

from . import _dml
from ._bins import Bin
from ._encoders import Binned, Encoder, Numeric
from ._labels import Matrix
from ._library import packed, unpacked, unstacked
from ._links import LINKS
from ._selection import Variable
from .job import Result


def encoders_in(result: Result, variables: Sequence[Variable]) -> list[list[Encoder]]:
    """Those of each model that a job prepared."""
    table = unpacked(result["model_encoding"])
    table[:, -3] = result["model_levels"][:, 0]
    return [
        [_encoder(variables[column - 1], rows) for column, rows in unstacked(model).items()]
        for model in unstacked(table).values()
    ]


def typed_in(encoders: Sequence[Encoder], coefficients: Matrix, link: str) -> str:
    """The argument `model`, where no job holds it. Only a site that admits any script takes this."""
    table = np.array([[*row, column, 1] for column, one in enumerate(encoders, 1) for row in _rows(one)], dtype=float)
    levels, table[:, -3] = table[:, [-3]], 0
    parts = {
        "model_encoding": packed(table),
        "model_levels": levels,
        "model_coefficients": coefficients[:, None],
        "model_link": np.array([[list(LINKS).index(link) + 1.0]]),
    }
    return "; ".join(f"{name} {len(part)}x{part.shape[1]} {_dml.numbers(part.flat)}" for name, part in parts.items())


def _level_ids(variable: Variable) -> dict[float, float]:
    """By their codes."""
    is_text = variable.kind == "text"
    return {code: _dml.level_id(level) if is_text else code + 1 for code, level in variable.levels.items()}


def _encoder(variable: Variable, rows: Matrix) -> Encoder:
    number, lower, upper, missing, value, complete, constant, _ = rows[0].tolist()
    if number == 0:
        return Numeric(
            variable, value, lower, upper, bool(complete), bool(missing), None if math.isnan(constant) else constant
        )
    codes = {level: code for code, level in _level_ids(variable).items()}
    bins, woe = [], []
    for own in unstacked(np.roll(rows[rows[:, 0] > 0], -1, axis=1)).values():
        lower, upper, missing, value = own[0, :4].tolist()
        bins.append(Bin(lower, upper, tuple(codes[level] for level in own[:, -1] if level), bool(missing)))
        woe.append(value)
    return Binned(variable, bins, None if math.isnan(value) else woe)


def _rows(encoder: Encoder) -> list[list[float]]:
    if isinstance(encoder, Numeric):
        return [[0, encoder.lower, encoder.upper, encoder.indicator, encoder.fill, encoder.complete, math.nan, 0]]
    ids, values = _level_ids(encoder.variable), encoder.woe or [math.nan] * len(encoder.bins)
    unseen = sorted(ids.keys() - {code for part in encoder.bins for code in part.codes})
    return [
        [number, part.lower, part.upper, part.missing, value, 0, math.nan, level]
        for number, (part, value) in enumerate(zip(encoder.bins, values, strict=True), 1)
        for level in [ids[code] for code in part.codes] or [0]
    ] + [[-1, math.inf, -math.inf, 0, math.nan, 0, math.nan, ids[code]] for code in unseen]
