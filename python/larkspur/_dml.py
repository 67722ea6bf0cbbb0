"""Numbers and names as DML, written exactly."""

import hashlib
import math
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Self

ESCAPES = str.maketrans({"\\": "\\\\", '"': '\\"', "\n": "\\n", "\r": "\\r", "\t": "\\t"})


class Text(str):
    """The DML of a text column, with the levels that each of a model's codes stands for."""

    levels: Mapping[float, Sequence[str]]

    def __new__(cls, dml: str, levels: Mapping[float, Sequence[str]]) -> Self:
        text = super().__new__(cls, dml)
        text.levels = levels
        return text


def string(text: str) -> str:
    return f'"{text.translate(ESCAPES)}"'


def name(text: str) -> str:
    """A column's, in a formula."""
    is_plain = re.fullmatch(r"[A-Za-z_][A-Za-z0-9_.]*", text) and text not in ("Inf", "NaN", "TRUE", "FALSE")
    return text if is_plain else "`" + text.translate(ESCAPES).replace("`", "\\`") + "`"


def is_any(values: str, codes: Sequence[float]) -> str:
    """Tests for some of a column's values. A level goes by its name, since a later publication may shift its code."""
    if not isinstance(values, Text):
        return f"({' | '.join(f'{values} == {number(code)}' for code in codes)})"
    names = [string(level) for code in codes for level in values.levels[code]]
    return f"({values} == {names[0]})" if len(names) == 1 else f"is.element({values}, list({', '.join(names)}))"


def number(value: float) -> str:
    text = _digits(value)
    return f"({text})" if text.startswith("-") else text


def numbers(values: Iterable[float]) -> str:
    return " ".join(map(_digits, values))


def level_id(level: str) -> int:
    """By which the library knows a level. Unlike its code, no later publication changes it."""
    return int(hashlib.sha256(level.encode()).hexdigest()[:10], 16)


def row(values: Iterable[float]) -> str:
    cells = [_digits(value) for value in values]
    return f'matrix("{" ".join(cells)}", rows = 1, cols = {len(cells)})'


def combination(columns: str, weights: Sequence[float], term_by_term: bool = False) -> str:
    """The planner takes %*% for a model that is still changing, and keeps functions of it out of masked products."""
    if not term_by_term:
        return f"{columns} %*% t({row(weights)})"
    return f"rowSums({cbind(f'{columns}[, {at + 1}] * {number(weight)}' for at, weight in enumerate(weights))})"


def cbind(parts: Iterable[str]) -> str:
    parts = list(parts)
    return parts[0] if len(parts) == 1 else f"cbind({', '.join(parts)})"


def _digits(value: float) -> str:
    if math.isinf(value):
        return "Inf" if value > 0 else "-Inf"
    return "NaN" if math.isnan(value) else repr(float(value)).removesuffix(".0")
