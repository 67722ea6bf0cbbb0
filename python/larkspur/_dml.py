"""Numbers as DML, written exactly."""

import math
from collections.abc import Iterable, Sequence


def number(value: float) -> str:
    text = _digits(value)
    return f"({text})" if text.startswith("-") else text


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
