"""What a cell's text means to a site. cells.json is a copy of the sites' own, whose lists CellWords.java describes."""

import json
import re
import unicodedata
from contextlib import suppress
from datetime import UTC, datetime, time
from typing import Any, SupportsFloat

import numpy as np
from importlib.resources import files

from .catalog import Column

_TABLE: dict[str, list[str]] = json.loads(files(__package__).joinpath("cells.json").read_bytes())

OTHER = "(other)"
MISSING_CELLS = frozenset(_TABLE["missing"])
MISSING_UNLESS_TEXT = frozenset(_TABLE["missing_unless_text"])
YES = frozenset([*_TABLE["yes"], "true", "1", "1.0"])
NO = frozenset([*_TABLE["no"], "false", "0", "0.0"])
INVISIBLE = "".join(_TABLE["invisible"])
SPACES = "".join(_TABLE["spaces"])
# What Java strips from a cell. Python's own list also has the no-break spaces, by which a schema may tell levels apart.
BLANKS = "".join(blank for blank in map(chr, range(0x3001)) if blank.isspace() and blank not in "\x85\xa0\u2007\u202f")


def stripped(text: str) -> str:
    return text.strip(BLANKS)


def spelling(text: str) -> str:
    """One spelling for texts that look the same: an accent is joined to its letter, and any run of spaces is one space."""
    visible = re.sub(f"[{INVISIBLE}]", "", text)
    return unicodedata.normalize("NFC", stripped(re.sub(f"[{SPACES}]+", " ", visible)))


def levels_by_text(column: Column) -> dict[str, str]:
    """Look a cell up as it stands, and then by its `spelling`. Levels that look alike so stay apart."""
    levels = list(map(stripped, column.levels))
    # pandas writes whole numbers as 1.0 once one of them is missing.
    floats = {f"{level}.0": level for level in levels if re.fullmatch("-?[0-9]+", level)}
    return floats | {spelling(level): level for level in reversed(levels)} | {level: level for level in levels}


def levels_by_typed_text(column: Column) -> dict[str, list[str]]:
    """A reader that guesses types makes the number 501 of the level 00501, and does the like with flags, dates and times.

    This gives the levels that such a cell may have been, by DuckDB's or SQLite's text of it.
    """
    found: dict[str, list[str]] = {}
    levels = list(map(stripped, column.levels))
    for level in levels:
        for text in dict.fromkeys(_typed_texts(level)):
            found.setdefault(text, []).append(level)
    # SQLite, and pandas beside a gap, hold a flag as a number.
    flags = [level for level in levels if level.lower() in YES | NO]
    if len(flags) == len(set(levels) - {OTHER}) or {"true", "false"} & set(map(str.lower, flags)):
        for flag, digit in ("true", "1"), ("false", "0"):
            if flag in found and digit not in found:
                found[digit] = found[f"{digit}.0"] = found[flag]
    return found


def type_of(typed: str) -> str:
    """Of a `typed_text`."""
    return "flag" if typed in ("true", "false") else "moment" if re.match("[0-9]{4}-|[0-9]{2}:", typed) else "number"


def types_of_levels(column: Column) -> set[str]:
    """A cell of another type, which is none of the levels, was not written as the lenders write this column."""
    return {type_of(text) for level in column.levels for text in _typed_texts(stripped(level))}


def typed_text(cell: Any) -> str:
    """Of a flag, a number, a date or a time, as `levels_by_typed_text` has it."""
    if isinstance(cell, bool | np.bool_):
        return str(cell).lower()
    if isinstance(cell, datetime) and cell.tzinfo:
        cell = cell.astimezone(UTC).replace(tzinfo=None)
    if isinstance(cell, datetime | time):
        return _with_fraction(cell, str(cell))
    return repr(float(cell)) if isinstance(cell, SupportsFloat) else str(cell)


def _with_fraction(moment: datetime | time, text: str) -> str:
    """As DuckDB writes it, with no zeros at the end. The fraction of a second is the text's, since Python keeps no nanoseconds."""
    fraction = re.search("[.,]([0-9]+)", text)
    return f"{str(moment).partition('.')[0]}.{fraction[1].rstrip('0') if fraction else ''}".removesuffix(".")


def _typed_texts(level: str) -> list[str]:
    texts = [str(level.lower() in YES).lower()] if level.lower() in YES | NO else []
    with suppress(ValueError):
        if re.match("[0-9]{4}[-/][0-9]{2}[-/][0-9]{2}", level):
            moment = typed_text(datetime.fromisoformat(level.replace("/", "-")))
            return [moment, moment.removesuffix(" 00:00:00"), _with_fraction(datetime.fromisoformat(moment), level)]
        if re.fullmatch(r"[0-9]{1,2}:[0-9]{2}(:[0-9]{2}(\.[0-9]+)?)?", level):
            return [typed_text(time.fromisoformat(level if level[2] == ":" else f"0{level}"))]
        texts += [repr(float(level)), repr(float(level)).removesuffix(".0")]
    return texts
