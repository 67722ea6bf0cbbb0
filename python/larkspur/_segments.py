"""The cohorts into which a declared column cuts a dataset, and work that is done in each of them."""

import bisect
import json
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date
from functools import partial
from itertools import pairwise
from typing import TypeVar

from . import _able, errors
from ._coding import date_text
from ._library import Call, side_by_side
from ._selection import Variable
from ._snapshot import Snapshot
from .summaries import counting, rows_in

T = TypeVar("T")


@dataclass(frozen=True, eq=False)
class Segment:
    label: str
    where: str | None
    rows: int = 0
    as_of: Mapping[str, date | None] = field(default_factory=dict)


def segments_of(snapshot: Snapshot, dataset: str, by: str, where: str | None = None, newest: bool = False) -> list[Segment]:
    """Those that have rows within `where`, in order. A number's or a date's are labelled by where they begin."""
    variable = snapshot.select(dataset, where).variable(by)
    name = variable.expression

    def within(condition: str) -> str:
        return f"({where}) and {condition}" if where else condition

    if variable.kind == "text":
        tests = {level: f"{name} == {json.dumps(level, ensure_ascii=False)}" for level in variable.levels.values()}
    elif variable.kind == "boolean":
        tests = {"False": f"not {name}", "True": name}
    else:
        cuts, beyond = _cuts_about_the_last_row(snapshot, dataset, variable, within, newest)
        tests = {f"before {cuts[0]}".replace('"', ""): f"{name} < {cuts[0]}"}
        # Left open, the last segment could be read from a newer version, with rows of a later one that is not yet served.
        tests |= {low.strip('"'): f"{name} >= {low} and {name} < {high}" for low, high in pairwise(cuts + beyond[:1])}
        tests.setdefault(cuts[-1].strip('"'), f"{name} >= {cuts[-1]}")
    tests["(missing)"] = f"isna({name})"
    calls = [Call(snapshot, dataset, within(test)) for test in tests.values()]
    held = zip(tests, calls, in_each(calls, partial(counting, newest=newest)), strict=True)
    if segments := [Segment(label, call.selection.where, rows_in(count), count.as_of) for label, call, count in held if rows_in(count)]:
        return segments
    raise ValueError(f"no row of '{dataset}' has {where}")


def newest_period(snapshot: Snapshot, dataset: str) -> str:
    """The filter for the last declared period that has rows, of the dataset's one declared date."""
    selection = snapshot.select(dataset, None)
    declared = {column for held in selection.holdings for column, cuts in held.segments.items() if cuts}
    dates = sorted(column for column in declared if selection.dataset.schema[column].kind == "date")
    if len(dates) != 1:
        raise ValueError(
            f"NEWEST needs just one date of '{dataset}' that the sites list under \"segments\", and they list {dates or 'none'}. "
            "Give the cohort as a filter"
        )
    variable = selection.variable(dates[0])
    cuts, _ = _cuts_about_the_last_row(snapshot, dataset, variable, str, True)
    return f"{variable.expression} >= {cuts[-1]}"


def _cuts_about_the_last_row(
    snapshot: Snapshot, dataset: str, variable: Variable, within: Callable[[str], str], newest: bool
) -> tuple[list[str], list[str]]:
    """Those up to it, and those beyond. A series of dates runs years ahead of the rows."""

    def is_beyond(cut: str) -> bool:
        return rows_in(counting(Call(snapshot, dataset, within(f"{variable.expression} >= {cut}")), newest)) == 0

    cuts = _cuts_of(snapshot, dataset, variable)
    end = max(1, bisect.bisect_left(cuts, True, key=is_beyond))
    return cuts[:end], cuts[end:]


def _cuts_of(snapshot: Snapshot, dataset: str, variable: Variable) -> list[str]:
    """As a filter writes them: those that every site declares which declares any."""
    holder, column = snapshot.select(dataset, None)._find(variable.name)
    declared = [set(held.segments[column]) for held in snapshot.catalog[holder].federation_map if column in held.segments]
    if not declared or not (cuts := sorted(set.intersection(*declared))):
        example = '["monthly from 2024-01-01"]' if variable.kind == "date" else '["30", "60"]'
        raise errors.PolicyDenied(
            f"the sites declare no common cut point of '{variable.name}', so it has no segments",
            f'Ask their owners to add {{"{holder}": {{"{column}": {example}}}}} to "segments".',
        )
    return [f'"{date_text(cut)}"' if variable.kind == "date" else repr(cut).removesuffix(".0") for cut in cuts if math.isfinite(cut)]


def in_each(calls: Sequence[Call], work: Callable[[Call], T]) -> list[T]:
    """Side by side. The first error is raised as its own job's, so that `where_able` asks who could not answer that one."""

    def tried(call: Call) -> T | errors.LarkspurError:
        try:
            return work(call)
        except errors.LarkspurError as error:
            return error

    results: list[T] = []
    for call, found in zip(calls, side_by_side(tried, calls), strict=True):
        if isinstance(found, errors.LarkspurError):
            if current := _able.CURRENT.get():
                current.question = getattr(call, "question", None)
            raise found
        results.append(found)
    return results
