"""How old the rows are that a call's figures rest on. A result has their dates, and a warning names the sites that have newer ones."""

from collections.abc import Callable, Collection, Mapping
from contextvars import ContextVar
from dataclasses import dataclass, field, is_dataclass
from datetime import date
from threading import Lock
from typing import Any, TypeVar, cast

from . import _arguments

T = TypeVar("T")

Dates = Mapping[str, date | None]


@dataclass
class _Ages:
    as_of: dict[str, date | None] = field(default_factory=dict)
    newer_rows_at: set[str] = field(default_factory=set)
    lock: Lock = field(default_factory=Lock)


_CURRENT: ContextVar[_Ages | None] = ContextVar("ages", default=None)


def is_within_a_call() -> bool:
    return _CURRENT.get() is not None


def note(as_of: Dates, newer_rows_at: Collection[str]) -> None:
    """Of a call whose jobs have different cohorts, the earliest date counts."""
    if ages := _CURRENT.get():
        with ages.lock:
            ages.newer_rows_at.update(newer_rows_at)
            for site, day in as_of.items():
                before = ages.as_of.get(site, day)
                ages.as_of[site] = day and before and min(day, before)


def dated(call: Callable[[], T]) -> T:
    """A frame has the dates in `attrs`, as text, since pandas writes those as JSON. A model keeps those of its fit."""
    ages = _Ages()
    outer = _CURRENT.set(ages)
    try:
        result: Any = call()
    finally:
        _CURRENT.reset(outer)
    if is_within_a_call():
        note(ages.as_of, ages.newer_rows_at)
    else:
        warn_of_newer_rows(ages.as_of, ages.newer_rows_at)
    if hasattr(result, "attrs"):
        result.attrs["as_of"] = as_text(ages.as_of)
    elif is_dataclass(result):
        vars(result)["as_of"] = ages.as_of
    return cast(T, result)


def as_text(dates: Dates) -> dict[str, str | None]:
    return {site: day.isoformat() if day else None for site, day in dates.items()}


def newer_rows(as_of: Dates, newer_rows_at: Collection[str]) -> str:
    """As in "there are newer rows at north (read as of 2025-01-31), south"."""
    sites = [f"{site} (read as of {as_of[site]})" if as_of.get(site) else site for site in sorted(newer_rows_at)]
    return f"there are newer rows at {', '.join(sites)}"


def warn_of_newer_rows(as_of: Dates, newer_rows_at: Collection[str]) -> None:
    if newer_rows_at:
        _arguments.warn(f"this rests on older rows: {newer_rows(as_of, newer_rows_at)}. A site serves them once enough have changed.")
