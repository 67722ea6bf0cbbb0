"""Reads a raw column in SQL as `_coding` reads it in Python: as a number, or as a level's name. NULL is a missing cell."""

import math
from collections.abc import Callable, Iterable
from itertools import permutations, product
from typing import NamedTuple
from unicodedata import normalize

from ._spelling import (
    BLANKS,
    INVISIBLE,
    MISSING_CELLS,
    MISSING_UNLESS_TEXT,
    NO,
    OTHER,
    SPACES,
    YES,
    levels_by_text,
    levels_by_typed_text,
    stripped,
    types_of_levels,
)
from .catalog import Column

DIALECTS = ("duckdb", "sqlite")
INF = "9e999"
MOST_FORMS = 64
"""Of one level's accents. Beyond this, SQLite knows it only with all of them joined to their letters, or none."""
MOST_NESTED = 12
"""SQLite's parser has a short stack."""


class Reading(NamedTuple):
    """The names of a cell's value, and of the tests that hold if it has one or is missing."""

    value: str
    checks: list[str]


class CellReader:
    """`define` gives a name to some SQL, which uses the names that are listed."""

    def __init__(self, dialect: str, define: Callable[[str, Iterable[str]], str]) -> None:
        self._is_sqlite = dialect == "sqlite"
        self._define = define

    def read(self, column: Column, raw: str) -> Reading:
        text = self._define(f"trim({self._text(column, raw)}, {self._characters(BLANKS)})", [])
        if column.kind == "text":
            return self._level(column, text, self._define(_type_of(raw), []))
        word = f"lower({text})"
        gap = self._define(f"{text} IS NULL OR {among(word, MISSING_CELLS)} OR {among(text, MISSING_UNLESS_TEXT)}", [text])
        plain = ""
        if column.kind == "boolean":
            cases = [f"WHEN {among(word, YES)} THEN 1e0", f"WHEN {among(word, NO)} THEN 0e0"]
        else:
            plain = self._days(text) if column.kind == "date" else self._number(text, self._define(raw, []))
            cases = [
                f"WHEN {among(word, ['inf', '+inf', 'infinity', '+infinity'])} THEN {INF}",
                f"WHEN {among(word, ['-inf', '-infinity'])} THEN -{INF}",
                f"ELSE {plain}",
            ]
        if column.is_duration:
            # Arrow's durations reach DuckDB as BIGINT ticks, and pandas writes them so to SQLite. Nothing tells those from days.
            ticks = "'integer'" if self._is_sqlite else "'BIGINT'"
            cases.insert(0, f"WHEN {self._define(f'typeof({raw})', [])} = {ticks} THEN NULL")
        value = self._define(case([f"WHEN {gap} THEN NULL", *cases]), [gap, plain])
        return Reading(value, [self._define(f"{gap} OR {value} IS NOT NULL", [value])])

    def _text(self, column: Column, raw: str) -> str:
        """DuckDB's own text of a cell has a duration's units, escapes for its bytes, and all of a decimal's zeros."""
        text = f"CAST({raw} AS TEXT)"
        if self._is_sqlite:
            return text
        ticks, day = f"epoch_us(CAST({text} AS INTERVAL))", 86_400_000_000
        elapsed = f"CAST({ticks} // {day} + {ticks} % {day} / {day} AS TEXT)"
        in_utc = f"CAST(make_timestamp(epoch_us(CAST({text} AS TIMESTAMPTZ))) AS TEXT)"
        cases = [
            *[f"WHEN typeof({raw}) = 'INTERVAL' THEN {elapsed}"] * column.is_duration,
            *[f"WHEN typeof({raw}) = 'TIMESTAMP WITH TIME ZONE' THEN {in_utc}"] * (column.kind == "text"),
            f"WHEN typeof({raw}) = 'BLOB' THEN decode(CAST({text} AS BLOB))",
            f"WHEN typeof({raw}) NOT LIKE 'DECIMAL%' OR {text} NOT LIKE '%.%' THEN {text}",
            f"WHEN regexp_matches({text}, '[0-9][.]0*$') THEN split_part({text}, '.', 1)",
            f"ELSE CAST(CAST({text} AS DOUBLE) AS TEXT)",
        ]
        is_level = [f"WHEN {among(f'trim({text})', map(stripped, column.levels))} THEN {text}"] if column.levels else []
        return case(is_level + cases)

    def _number(self, text: str, cell: str) -> str:
        value = f"CAST({cell} AS DOUBLE)"
        if self._is_sqlite:
            # Its cast takes any text for a number, such as 1,200 for 1. The comparison holds only for a true one.
            # It is exact, so a whole number of over 53 bits must not be a DOUBLE in it.
            return f"CASE WHEN {value} = {cell} THEN {value} WHEN CAST({text} AS NUMERIC) = {text} THEN CAST({text} AS DOUBLE) END"
        # By way of its text, a 32-bit 0.8 is 0.8, and not 0.800000012. But DuckDB's FLOAT may hold a number of 16 bits, which
        # is read as it is. Such a number is unchanged by Veltkamp's rounding to 11 bits.
        spread = f"{value} * {2**42 + 1}"
        is_half = f"CASE WHEN typeof({cell}) = 'FLOAT' THEN abs({value}) < 65536 AND {spread} - ({spread} - {value}) = {value} END"
        return f"CASE WHEN typeof({cell}) IN ('BOOLEAN', 'DOUBLE') OR {is_half} THEN {value} ELSE CAST({text} AS DOUBLE) END"

    def _days(self, text: str) -> str:
        """Since 1970. A time is in UTC unless it has an offset."""
        iso = self._define(f"replace({text}, '/', '-')", [text])
        if not self._is_sqlite:
            # A cast to TIMESTAMP drops an offset, and one to TIMESTAMPTZ gives the session's zone to a time without one.
            has_zone = f"regexp_matches({iso}, '[0-9][ T][0-9][0-9:.]* *[-+A-Za-z]')"
            moments = (f"epoch_us(CAST({iso} AS {kind}))" for kind in ("TIMESTAMPTZ", "TIMESTAMP"))
            # It would take 01-02-24 for a day of the year 1.
            has_no_year = f"NOT regexp_matches({iso}, '^[0-9]{{4}}')"
            return "CASE WHEN {} THEN NULL WHEN {} THEN {} ELSE {} END / 864e8".format(has_no_year, has_zone, *moments)
        # SQLite knows an offset only as +02:00. It would take a bare number for a Julian day, and a bare time for a date.
        # It would also round a time to the millisecond, so the fraction of a second is taken out and added afterwards.
        tail = self._define(f"CASE WHEN substr({iso}, 20, 2) GLOB '.[0-9]' THEN substr({iso}, 21) ELSE '' END", [iso])
        zone = f"ltrim({tail}, '0123456789')"
        microseconds = f"CAST(substr(substr({tail}, 1, length({tail}) - length({zone})) || '000000', 1, 6) AS INTEGER)"
        iso = self._define(f"CASE WHEN {tail} = '' THEN {iso} ELSE substr({iso}, 1, 19) || {zone} END", [tail])
        offset = f"{iso} GLOB '*:*[-+][0-9][0-9]"
        split = f"substr({iso}, 1, length({iso}) - 2) || ':' || substr({iso}, -2)"
        moment = f"CASE WHEN {offset}' THEN {iso} || ':00' WHEN {offset}[0-9][0-9]' THEN {split} ELSE {iso} END"
        is_date = f"date(substr({iso}, 1, 10), '+0 days') = substr({iso}, 1, 10)"
        return self._define(f"CASE WHEN {is_date} THEN (strftime('%s', {moment}) * 1000000 + {microseconds}) / 864e8 END", [iso])

    def _level(self, column: Column, text: str, kind: str) -> Reading:
        """The empty text stands for a level that the model never saw.

        A cell of another `kind` than text may be the number 501 for the level 00501, or a flag for the level True.
        It cannot be read if it may have been two levels, or if no level is of such a type.
        """
        levels, spelled = list(map(stripped, column.levels)), self._spelling(text)
        read_as, typed = levels_by_typed_text(column), f"{kind} <> 'text'"
        cases = [f"WHEN {typed} AND {text} = {string(one)} THEN {string(own[0])}" for one, own in read_as.items()]
        cases += [f"WHEN {among(one, levels)} THEN {one}" for one in (text, spelled)]
        for known, level in levels_by_text(column).items():
            if forms := (_accent_forms(known) if self._is_sqlite else {known}) - {level}:
                cases.append(f"WHEN {among(spelled, forms)} THEN {string(level)}")
        cases.append(f"WHEN {text} IS NULL OR {among(f'lower({spelled})', {*MISSING_CELLS, *column.marks})} THEN NULL")
        value = self._define(case([*cases, f"ELSE {string(OTHER if OTHER in levels else '')}"]), [spelled])
        doubtful = [one for one, own in read_as.items() if len(own) > 1]
        check = f"{among(kind, {'text', *types_of_levels(column)})} OR {among(text, {*levels, *read_as})}"
        if doubtful:
            check = f"({check}) AND NOT ({typed} AND {among(text, doubtful)})"
        return Reading(value, [self._define(f"{value} IS NULL OR {check}", [value])])

    def _spelling(self, text: str) -> str:
        """As `_spelling.spelling`, but SQLite cannot join an accent to its letter."""
        blanks = self._characters(BLANKS)
        if not self._is_sqlite:
            invisible, spaces = ("".join(f"\\x{{{ord(one):X}}}" for one in own) for own in (INVISIBLE, SPACES))
            spaced = f"regexp_replace(regexp_replace({text}, '[{invisible}]', '', 'g'), '[{spaces}]+', ' ', 'g')"
            return self._define(f"nfc_normalize(trim({spaced}, {blanks}))", [text])
        mark = INVISIBLE[-1]
        changes = [(one, "") for one in INVISIBLE] + [(one, " ") for one in SPACES]
        changes += [(" ", " " + mark), (mark + " ", ""), (mark, "")]  # These leave one space of each run.
        # `replace` cannot find the zero bytes of padding, at which `length` stops.
        text = self._define(f"substr({text}, 1, length({text}))", [text])
        for start in range(0, len(changes), MOST_NESTED):
            sql = text
            for old, new in changes[start : start + MOST_NESTED]:
                sql = f"replace({sql}, {self._characters(old)}, {self._characters(new)})"
            text = self._define(sql, [text])
        return self._define(f"trim({text}, {blanks})", [text])

    def _characters(self, text: str) -> str:
        if self._is_sqlite:
            return f"char({', '.join(str(ord(one)) for one in text)})" if text else "''"
        return f"decode(unhex('{text.encode().hex()}'))"


def _type_of(raw: str) -> str:
    """Either "text", or what `_spelling.type_of` gives."""
    name = f"upper(typeof({raw}))"
    return case(
        [
            f"WHEN {name} IN ('TEXT', 'VARCHAR', 'BLOB', 'UUID') OR {name} LIKE 'ENUM%' THEN 'text'",
            f"WHEN {name} = 'BOOLEAN' THEN 'flag'",
            f"WHEN {name} = 'DATE' OR {name} LIKE 'TIME%' THEN 'moment'",
            "ELSE 'number'",
        ]
    )


def _accent_forms(text: str) -> set[str]:
    """The texts that become this one when their accents are joined to their letters."""
    if normalize("NFC", text) != text:
        return {text}
    letters = []
    for letter in text:
        base, *marks = list(normalize("NFD", letter))
        orders = [base + "".join(order) for order in permutations(marks)]
        forms = {normalize("NFC", one[:end]) + one[end:] for one in orders for end in range(len(one) + 1)}
        letters.append([form for form in forms if normalize("NFC", form) == letter])
    if math.prod(map(len, letters)) > MOST_FORMS:
        return {text, normalize("NFD", text)}
    return set(map("".join, product(*letters)))


def case(lines: Iterable[str]) -> str:
    return "\n      ".join(["CASE", *lines]) + " END"


def among(sql: str, texts: Iterable[str]) -> str:
    return f"{sql} IN ({', '.join(map(string, sorted(texts)))})"


def string(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"
