"""Checks of a caller's arguments, made before any job is submitted."""

import inspect
import warnings
from collections.abc import Collection
from contextvars import ContextVar
from numbers import Integral, Real
from typing import Any

import numpy as np

from .catalog import suggestion

HELD: ContextVar[list[str] | None] = ContextVar("warnings", default=None)
"""Where warnings wait while the call may yet be run again on other lenders."""


def warn(message: str) -> None:
    """Names the line that called this package."""
    if (held := HELD.get()) is not None:
        held.append(message)
        return
    frame, level = inspect.currentframe(), 1
    while frame and frame.f_globals.get("__package__") == __package__:
        frame, level = frame.f_back, level + 1
    warnings.warn(message, stacklevel=level)


def one_of(name: str, value: Any, choices: Collection[Any]) -> None:
    if not any(value == choice for choice in choices):
        hint = suggestion(str(value), map(str, choices))
        raise ValueError(f"{name} must be one of {', '.join(map(repr, choices))}, not {value!r}{hint}")


def whole_number(name: str, value: Any, least: int) -> None:
    if not isinstance(value, Integral) or isinstance(value, bool) or value < least:
        raise ValueError(f"{name} must be a whole number of {least} or more, not {value!r}")


def true_or_false(name: str, value: Any) -> None:
    if not isinstance(value, Integral | np.bool_) or value not in (0, 1):
        raise ValueError(f"{name} must be True or False, not {value!r}")


def is_number(value: Any) -> bool:
    return isinstance(value, Real) and not isinstance(value, bool)


def between(name: str, value: Any, least: float, most: float) -> None:
    if not is_number(value) or not least <= value <= most:
        raise ValueError(f"{name} must be a number from {least:g} to {most:g}, not {value!r}")


def not_negative(name: str, value: Any) -> None:
    if not is_number(value) or not 0 <= value < float("inf"):
        raise ValueError(f"{name} must be 0 or more, not {value!r}")


def positive(name: str, value: Any) -> None:
    if not is_number(value) or not value > 0:
        raise ValueError(f"{name} must be more than 0, not {value!r}")
