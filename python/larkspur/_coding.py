"""Codes one's own rows as a site codes its files: text by its level, dates in days since 1970, missing cells as NaN."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import UTC, date, datetime, time, timedelta
from numbers import Number
from typing import Any, NamedTuple

import numpy as np

from ._labels import Matrix
from ._spelling import (
    MISSING_CELLS,
    MISSING_UNLESS_TEXT,
    NO,
    OTHER,
    YES,
    levels_by_text,
    levels_by_typed_text,
    spelling,
    stripped,
    type_of,
    typed_text,
    types_of_levels,
)
from .catalog import Column

MISSING = "(missing)"
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
FIRST_DAY, LAST_DAY = ((day - EPOCH.date()).days for day in (date.min, date.max))
NARROW = np.float32 | np.float16
ENDLESS = re.compile("[+-]?inf(inity)?", re.IGNORECASE)


class Stored(NamedTuple):
    """A site's own numbers for a column of dates. Some, such as infinity, no type of date can hold."""

    days: Matrix


def days(value: Any) -> float:
    if ENDLESS.fullmatch(str(value).strip()):
        return float(value)
    try:
        moment = datetime.fromisoformat(str(value).strip().replace("/", "-"))
    except ValueError:
        raise ValueError(f"{value!r} is not a date such as '2020-01-31'") from None
    return (moment.replace(tzinfo=moment.tzinfo or UTC) - EPOCH) / timedelta(days=1)


def date_text(value: float) -> str:
    return f"{EPOCH + timedelta(days=value):%Y-%m-%d %H:%M:%S}".removesuffix(" 00:00:00")


def edge_text(value: float, kind: str) -> str:
    """Beside an endless date, an edge may lie beyond the calendar."""
    return date_text(value) if kind == "date" and FIRST_DAY <= value <= LAST_DAY else f"{value:.15g}"


def coded_columns(rows: Any, columns: Sequence[Column], short_names: Mapping[str, str] | None) -> dict[str, Matrix]:
    """A frame's or a mapping's columns are taken by name, and an array's in order.

    A column may go by its short name if no other column does. A model that was saved without any has them guessed.
    """
    if isinstance(rows, str):
        raise TypeError("a value for each row cannot leave the sites: give an array or a frame of your own")
    if not hasattr(rows, "keys") and (names := getattr(rows, "column_names", None) or getattr(rows, "columns", None)):
        rows = {name: rows[name] for name in names}  # the frames of Arrow and Polars
    elif getattr(getattr(rows, "dtype", None), "names", None):
        rows = {name: rows[name] for name in rows.dtype.names}
    if not hasattr(rows, "keys"):
        array = rows if isinstance(rows, np.ndarray) else np.asarray(rows, dtype=object)
        if array.ndim != 2 or array.shape[1] != len(columns):
            raise ValueError(f"expected rows of {len(columns)} columns, not the shape {array.shape}")
        rows = {column.name: cells for column, cells in zip(columns, array.T)}
    if short_names is None:
        short_names = {column.name: column.name.partition(".")[2] for column in columns if "." in column.name}
    taken = [*short_names.values(), *(column.name for column in columns)]
    short_names = {name: short for name, short in short_names.items() if taken.count(short) == 1}
    return {column.name: _coded(column, _find(rows, column.name, short_names)) for column in columns}


def _find(rows: Mapping[str, Any], name: str, short_names: Mapping[str, str]) -> Any:
    for candidate in (name, short_names.get(name, name)):
        if candidate in rows:
            cells = rows[candidate]
            if isinstance(cells, Stored):
                return cells
            if str(getattr(cells, "dtype", "")) in ("Int128", "UInt128"):
                cells = cells.to_list()  # Polars panics if NumPy asks for them
            if hasattr(getattr(cells, "type", None), "index_type"):
                cells = cells.to_pylist()  # NumPy would put a level in each gap of Arrow's dictionaries
            if getattr(getattr(cells, "dtype", None), "numpy_dtype", None) == np.float32:
                cells = cells.to_numpy(np.float32, na_value=np.nan)  # pandas would widen its own Float32
            if np.ma.isMaskedArray(cells):
                gap = {"f": np.nan, "m": "NaT", "M": "NaT"}.get(cells.dtype.kind)
                cells = cells.filled(np.array(gap, cells.dtype)) if gap else np.array(cells.tolist(), dtype=object)
            # NumPy would turn a list of text and NaN into text alone, and widen a 32-bit number beside a NaN.
            is_mixed = isinstance(cells, list | tuple) and any(isinstance(one, str | bytes | NARROW) for one in cells)
            return np.atleast_1d(np.asarray(cells, dtype=object if is_mixed else None))
    raise ValueError(f"the rows lack the column '{name}', which the model needs")


def _coded(column: Column, cells: Any) -> Matrix:
    if isinstance(cells, Stored):
        if column.kind in ("text", "boolean"):
            raise ValueError(f"the column '{column.name}' holds dates, but was of the kind {column.kind} in the fit")
        return cells.days
    if cells.dtype.kind == "f" and cells.dtype.itemsize < 8:
        cells = _as_written(cells)
    if cells.dtype.kind == "m":
        cells = _elapsed_days(cells, column)
    if column.kind == "number" and cells.dtype.kind in "fiub":
        return np.asarray(cells, dtype=np.float64)
    if cells.dtype.kind == "M":
        if column.kind != "text":
            return _days_of(cells)
        cells = cells.astype("datetime64[us]")
    cells = cells.tolist()
    positions = {stripped(level): code + 1.0 for code, level in enumerate(column.levels)}
    known = {text: positions[level] for text, level in levels_by_text(column).items()}
    codes = {cell: _code(column, known, cell) for cell in set(cells)}
    return np.array([codes[cell] for cell in cells], dtype=np.float64)


def _days_of(moments: Any) -> Matrix:
    """Parquet has an endless date as the largest whole number of its type. In nanoseconds that is only the year 2262, and so a date."""
    ticks = moments.astype(np.int64)
    is_endless = abs(moments.astype("datetime64[D]").astype(np.int64)) >= 2**31 - 1
    is_endless |= (abs(ticks) == 2**63 - 1) & (moments.dtype != "datetime64[ns]")
    counted = (moments.astype("datetime64[us]") - np.datetime64("1970-01-01")) / np.timedelta64(1, "D")
    return np.where(is_endless, np.copysign(np.inf, ticks), counted)


def _as_written(cells: Any) -> Matrix:
    """A 32-bit 0.8 is 0.800000012 when it is widened. The sites take the shortest decimal that gives it."""
    values, positions = np.unique(cells, return_inverse=True)
    return np.array(list(map(_widened, values)), dtype=np.float64)[positions]


def _widened(value: Any) -> float:
    """A number of 16 bits stays as it is."""
    return float(value if value.itemsize == 2 else str(value))


def _elapsed_days(durations: Any, column: Column) -> Any:
    """Whole days are taken first, since nanoseconds soon have more digits than a double."""
    if not column.is_duration and not np.isnat(durations).all():
        raise ValueError(
            f"the column '{column.name}' holds durations, but the model was fitted on plain numbers, which may be days or"
            " ticks: give numbers in the lenders' unit"
        )
    day = np.timedelta64(1, "D")
    whole = abs(durations).astype("timedelta64[D]")
    return np.sign(durations / day) * (whole / day + (abs(durations) - whole) / day)


def _decoded(cell: bytes, column: Column) -> str:
    """Bytes are UTF-8. A site escapes those that are not, and an earlier release's schema may name others that way."""
    escaped = "".join(chr(byte) if 32 <= byte < 127 and byte not in b"\\'\"" else f"\\x{byte:02X}" for byte in cell)
    try:
        text = cell.decode()
    except UnicodeDecodeError:
        return escaped
    levels = set(map(stripped, column.levels))
    return escaped if stripped(escaped) in levels and stripped(text) not in levels else text


def _code(column: Column, codes: Mapping[str, float], cell: Any) -> float:
    """`codes` has a level's code for each of `levels_by_text`."""
    if isinstance(cell, bytes):
        cell = _decoded(cell, column)
    elif isinstance(cell, NARROW):
        cell = _widened(cell)
    elif isinstance(cell, timedelta | np.timedelta64):
        cell = float(_elapsed_days(np.timedelta64(cell), column))
    elif column.kind == "date":
        cell = getattr(cell, "start_time", cell)  # a period of pandas
    text = stripped(str(cell))
    if not isinstance(cell, str) and text in ("None", "nan", "NaT", "<NA>"):
        return np.nan
    if column.kind == "text":
        # Even a level with the cell's own text is in doubt if another, such as 1.10 beside 1.1, gives the same cell.
        for known in (text, spelling(text), *_levels_read_as(cell, column)):
            if known in codes:
                return codes[known]
        # 0 is no level's code.
        return np.nan if spelling(text).lower() in {*MISSING_CELLS, *column.marks} else codes.get(OTHER, 0.0)
    if text.lower() in MISSING_CELLS or text in MISSING_UNLESS_TEXT:
        return np.nan
    if column.kind != "boolean":
        with suppress(TypeError, ValueError):
            return days(cell) if column.kind == "date" else float(cell)
    elif text.lower() in YES | NO:
        return float(text.lower() in YES)
    raise ValueError(f"the column '{column.name}' holds {cell!r}, which is not a {column.kind}")


def _levels_read_as(cell: Any, column: Column) -> list[str]:
    """The level of which a reader that guesses types made this cell, if any. It may also have been a new one of that type."""
    if not isinstance(cell, Number | np.bool_ | date | time):
        return []
    text = typed_text(cell)
    found = levels_by_typed_text(column).get(text, [])
    if len(found) > 1:
        raise ValueError(f"{cell!r} in the column '{column.name}' could be {' or '.join(found)}: give it as text")
    if not found and type_of(text) not in types_of_levels(column) and str(cell) not in column.levels:
        raise ValueError(f"the column '{column.name}' holds {cell!r}, which is like none of its levels: give it as text")
    return found
