"""The cohorts into which a declared column cuts a dataset, and work that is done in each of them."""

import bisect
import json
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache, partial
from itertools import pairwise
from typing import TypeVar

import numpy as np

from . import _able, _ages, errors
from ._coding import date_text
from ._library import Call, side_by_side
from ._selection import Selection, Variable
from ._snapshot import Snapshot
from .job import Result
from .summaries import counting, rows_in

T = TypeVar("T")


@dataclass(frozen=True, eq=False)
class Segment:
    label: str
    where: str | None
    count: Result


def why_unserved(result: Result) -> str:
    """Empty if the job has read each site's newest rows. Otherwise its segment may lack loans, or their outcomes."""
    return f"not served yet: {_ages.newer_rows(result.as_of, result.newer_rows_at)}" if result.newer_rows_at else ""


def leave_out_waiting(snapshot: Snapshot, dataset: str) -> None:
    """A lender whose whole book waits serves no segment's newest rows, so `where_able` goes without it if it may."""
    if _able.CURRENT.get():
        call = Call(snapshot.aside, dataset)
        if (waiting := counting(call).newer_rows_at) and call.question.allows_without(waiting):
            refusal = {"site": waiting[0], "other_sites": waiting[1:], "can_leave_out": True}
            raise errors.TooFewRows("it does not serve its newest rows yet", refusal=refusal)


def segments_of(snapshot: Snapshot, dataset: str, by: str, where: str | None = None, newest: bool = True) -> list[Segment]:
    """Those that have rows within `where`, or may have some that are not served, in order.

    A number's or a date's are labelled by where they begin. `newest` is as for `counting`.
    """
    selection = snapshot.select(dataset, where)
    variable = selection.variable(by)
    name = variable.expression

    def within(condition: str) -> str:
        return f"({where}) and {condition}" if where else condition

    starts: dict[str, float] = {}
    if variable.kind == "text":
        tests = {level: f"{name} == {json.dumps(level, ensure_ascii=False)}" for level in variable.levels.values()}
    elif variable.kind == "boolean":
        tests = {"False": f"not {name}", "True": name}
    else:
        values = _cuts_of(snapshot, dataset, variable)
        cuts, beyond = _cuts_about_the_last_row(snapshot, dataset, variable, within)
        starts = {cut.strip('"'): values[cut] for cut in cuts}
        tests = {f"before {cuts[0]}".replace('"', ""): f"{name} < {cuts[0]}"}
        # Left open, the last segment could be read from a newer version, with rows of a later one that is not yet served.
        tests |= {low.strip('"'): f"{name} >= {low} and {name} < {high}" for low, high in pairwise(cuts + beyond[:1])}
        tests.setdefault(cuts[-1].strip('"'), f"{name} >= {cuts[-1]}")
    tests["(missing)"] = f"isna({name})"
    calls = [Call(snapshot.aside, dataset, within(test)) for test in tests.values()]
    counts = in_each(calls, partial(counting, newest=newest))
    segments: list[Segment] = []
    first = next((at for at, count in enumerate(counts) if rows_in(count)), 0)
    for label, call, count in list(zip(tests, calls, counts, strict=True))[first:]:
        if rows_in(count) or (count.newer_rows_at and label in starts and _admits(selection, variable, starts[label])):
            segments.append(Segment(label, call.selection.where, count))
    if not segments:
        raise ValueError("; ".join(filter(None, [f"no row of '{dataset}' has {where}", why_unserved(counts[0])])))
    return segments


def _admits(selection: Selection, variable: Variable, value: float) -> bool:
    """Whether a row with that value passes those conditions of the filter that test nothing else."""
    (column,) = variable.term.columns()
    own = [one for one in selection._conditions if set(one.columns()) == {column} and all(term.operator != "fold" for term in one.terms())]
    return all(one.values({column.name: np.array([value])}) for one in own)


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
    cuts, _ = _cuts_about_the_last_row(snapshot, dataset, variable, str)
    return f"{variable.expression} >= {cuts[-1]}"


def _cuts_about_the_last_row(
    snapshot: Snapshot, dataset: str, variable: Variable, within: Callable[[str], str]
) -> tuple[list[str], list[str]]:
    """Those up to it, and those beyond. A series of dates runs years ahead of the rows."""

    @cache
    def count_from(cut: str) -> Result:
        return counting(Call(snapshot.aside, dataset, within(f"{variable.expression} >= {cut}")), newest=True)

    def is_beyond(cut: str) -> bool:
        """A version serves every cut beyond its own rows. So if an older one answers, the newer has rows from this cut on."""
        count = count_from(cut)
        return rows_in(count) == 0 and (not count.newer_rows_at or count.versions == count_from(cuts[-1]).versions)

    cuts = list(_cuts_of(snapshot, dataset, variable))
    end = max(1, bisect.bisect_left(cuts, True, key=is_beyond))
    return cuts[:end], cuts[end:]


def _cuts_of(snapshot: Snapshot, dataset: str, variable: Variable) -> dict[str, float]:
    """By the text that a filter has for each: those that every site declares which declares any."""
    holder, column = snapshot.select(dataset, None)._find(variable.name)
    declared = [set(held.segments[column]) for held in snapshot.catalog[holder].federation_map if column in held.segments]
    if not declared or not (cuts := sorted(set.intersection(*declared))):
        example = '["monthly from 2024-01-01"]' if variable.kind == "date" else '["30", "60"]'
        raise errors.PolicyDenied(
            f"the sites declare no common cut point of '{variable.name}', so it has no segments",
            f'Ask their owners to add {{"{holder}": {{"{column}": {example}}}}} to "segments".',
        )
    return {f'"{date_text(cut)}"' if variable.kind == "date" else repr(cut).removesuffix(".0"): cut for cut in cuts if math.isfinite(cut)}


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
