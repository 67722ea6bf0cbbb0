"""What a consortium holds: names and sizes, never rows."""

import difflib
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date
from typing import Any


@dataclass(frozen=True)
class Holding:
    """One site's range of a dataset's rows, by position from 0."""

    site: str
    first_row: int
    rows: int
    version: str | None
    least_lenders: int = 1
    """With how many, itself included, the site wants its rows pooled in a job that leaves some lender out."""
    segments: Mapping[str, Sequence[float]] = field(default_factory=dict, hash=False, repr=False)
    """By column, the cut points that the site declares. A date is in days since 1970, and text has none."""
    as_of: Mapping[str, date] = field(default_factory=dict, hash=False)
    """The date of the rows that answer a job without a cohort, under "all", and a cohort on each column of segments."""
    earlier_versions: Sequence[str] = field(default=(), repr=False)
    """Those that still answer some cohorts."""
    closed_views: Sequence[str] = field(default=(), repr=False)
    """Those that an erasure has closed, named as in `as_of`."""

    @staticmethod
    def from_reply(held: dict[str, Any]) -> "Holding":
        place = held["site"], held["first_row"], held["rows"], held.get("version")
        earlier = tuple(held.get("earlier_versions", ()))
        return Holding(*place, held["least_lenders"], held.get("segments", {}), dates_in(held), earlier, tuple(held.get("closed_views", ())))


@dataclass(frozen=True)
class Column:
    """`kind` is "number", "boolean", "date" or "text". A script sees text as the position of its level, from 1."""

    name: str
    kind: str = "number"
    levels: Sequence[str] = ()
    is_duration: bool = False
    """Whether its numbers are elapsed days."""
    marks: Sequence[str] = ()
    """Texts in lower case that meant a missing cell in a model's fit, beside the usual ones."""


@dataclass(frozen=True, repr=False)
class Dataset:
    name: str
    rows: int
    columns: list[str]
    federation_map: list[Holding]
    same_keys_as: list[str]
    schema: dict[str, Column]

    @staticmethod
    def from_reply(reply: dict[str, Any]) -> "Dataset":
        holdings = [Holding.from_reply(held) for held in reply["federation_map"]]
        schema = {name: Column(name) for name in reply["columns"]}
        schema |= {c["name"]: Column(c["name"], c["kind"], tuple(c.get("levels", ()))) for c in reply.get("schema", [])}
        schema |= {name: Column(name, is_duration=True) for name in reply.get("durations", [])}
        return Dataset(reply["name"], reply["rows"], reply["columns"], holdings, reply.get("same_keys_as", []), schema)

    def position(self, column: str) -> int:
        """Where a script finds the column, counting from 1."""
        if column not in self.columns:
            raise ValueError(f"'{self.name}' has no column '{column}'{suggestion(column, self.columns)}")
        return self.columns.index(column) + 1

    def __repr__(self) -> str:
        sites = self.federation_map[0].site if len(self.federation_map) == 1 else f"{len(self.federation_map)} sites"
        return f"<Dataset {self.name}: {self.rows:,} x {len(self.columns)} at {sites}>"


def dates_in(reply: Mapping[str, Any]) -> dict[str, date]:
    return {name: date.fromisoformat(day) for name, day in reply.get("as_of", {}).items()}


def suggestion(name: str, known: Iterable[str]) -> str:
    names = list(known)
    # By its letters alone, lender-3 is as near to lender-13 as to lender-03.
    nearest = [each for each in names if _unpadded(each) == _unpadded(name)]
    nearest = nearest or difflib.get_close_matches(name, names, n=1)
    return f"; did you mean '{nearest[0]}'?" if nearest else ""


def _unpadded(name: str) -> str:
    return re.sub(r"(?<!\d)0+(?=\d)", "", name)
