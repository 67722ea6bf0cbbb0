"""The cohorts into which a declared column cuts a dataset, and work that is done in each of them."""

import bisect
import json
import math
from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import NamedTuple, TypeVar

from . import _able, errors
from ._coding import date_text
from ._library import Call, side_by_side
from ._selection import Variable
from ._snapshot import Snapshot
from .summaries import rows_of

T = TypeVar("T")


class Segment(NamedTuple):
    label: str
    where: str | None
    rows: int = 0


def segments_of(snapshot: Snapshot, dataset: str, by: str, where: str | None = None) -> list[Segment]:
    """Those that have rows within `where`, in order. A number's or a date's are labelled by where they begin."""
    variable = snapshot.select(dataset, where).variable(by)
    name = variable.expression

    def within(condition: str) -> str:
        return f"({where}) and {condition}" if where else condition

    def is_empty(condition: str) -> bool:
        return rows_of(Call(snapshot, dataset, within(condition))) == 0

    if variable.kind == "text":
        tests = {level: f"{name} == {json.dumps(level, ensure_ascii=False)}" for level in variable.levels.values()}
    elif variable.kind == "boolean":
        tests = {"False": f"not {name}", "True": name}
    else:
        cuts = _cuts_of(snapshot, dataset, variable)
        # A series of dates runs years ahead of the rows.
        cuts = cuts[: max(1, bisect.bisect_left(cuts, True, key=lambda cut: is_empty(f"{name} >= {cut}")))]
        tests = {f"before {cuts[0]}".replace('"', ""): f"{name} < {cuts[0]}"}
        tests |= {low.strip('"'): f"{name} >= {low} and {name} < {high}" for low, high in pairwise(cuts)}
        tests[cuts[-1].strip('"')] = f"{name} >= {cuts[-1]}"
    tests["(missing)"] = f"isna({name})"
    calls = [Call(snapshot, dataset, within(test)) for test in tests.values()]
    held = zip(tests, calls, in_each(calls, rows_of), strict=True)
    if segments := [Segment(label, call.selection.where, rows) for label, call, rows in held if rows]:
        return segments
    raise ValueError(f"no row of '{dataset}' has {where}")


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
