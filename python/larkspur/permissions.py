"""All that the sites' policies lack for a call. `check` is a method of `Client`.

A job stops at its first refusal. So each part of the call is put to the sites alone, and they judge it by their own rules.
"""

import json
from collections.abc import Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NamedTuple

from . import _arguments, errors
from ._coding import date_text
from ._expressions import COMPARISONS, Term
from ._library import Call, side_by_side
from ._selection import Columns, Selection, Variable
from ._snapshot import Snapshot, restarting

if TYPE_CHECKING:
    from .client import Client

UNDECLARED = ("UNDECLARED_COHORT", "UNDECLARED_COLUMN", "UNDECLARED_WEIGHT")

ONE_BIN: dict[str, Any] = {"encodings": "1", "bins": "1", "merge_levels": True}
"""With these `prepare` asks next to nothing of its column."""


class Obstacle(NamedTuple):
    """`entry` is what those sites' owners would add to their policies. It is empty if no entry would help."""

    part: str
    sites: list[str]
    reason: str
    entry: dict[str, Any]


@dataclass(frozen=True, repr=False)
class Check:
    """True if no site objects to any part of the call. Parts that pass alone may still be refused together, for too few rows."""

    obstacles: list[Obstacle]

    @property
    def additions(self) -> dict[str, dict[str, Any]]:
        """By site, all that its owner would add to its policy."""
        additions: dict[str, dict[str, Any]] = {}
        for obstacle in self.obstacles:
            for site in obstacle.sites if obstacle.entry else ():
                additions[site] = _merged(additions.get(site, {}), obstacle.entry)
        return additions

    def __bool__(self) -> bool:
        return not self.obstacles

    def __repr__(self) -> str:
        lines = [f"{one.part}: {', '.join(one.sites) or 'some site'} refused, since {one.reason}" for one in self.obstacles]
        owners: dict[str, list[str]] = {}
        for site, addition in self.additions.items():
            owners.setdefault(json.dumps(addition), []).append(site)
        lines += [f"The owners of {', '.join(sites)} would add: {addition}" for addition, sites in owners.items()]
        return "\n".join(lines) or "No site objects."


class _Part(NamedTuple):
    name: str
    procedure: str
    args: dict[str, Any]
    entry: dict[str, Any]


def check(
    client: "Client",
    dataset: str,
    label: str | None = None,
    columns: Columns = None,
    *,
    where: str | None = None,
    sample_weight: str | None = None,
    offset: str | None = None,
) -> Check:
    """Takes what a model's `fit` takes, and asks every site about each part. For a cross-validation, put its `fold(k, seed)` in `where`."""
    return _checked(client._strict(), dataset, label, columns, where, sample_weight, offset)


@restarting
def _checked(
    client: "Client", dataset: str, label: str | None, columns: Columns, where: str | None, sample_weight: str | None, offset: str | None
) -> Check:
    snapshot = Snapshot(client).aside
    selection = snapshot.select(dataset, where)
    first = selection.formula(selection.variable(selection.dataset.columns[0]).term)
    variables = selection.variables(columns, but=[label, sample_weight, offset], features=True)
    variables += [selection.variable(label)] if label else []

    def listed(key: str, variable: Variable) -> dict[str, Any]:
        return {key: {dataset: [selection.formula(variable.term)]}}

    def asked(part: _Part) -> Obstacle | None:
        call = Call(snapshot, dataset)
        call.selection.datasets_read |= selection.datasets_read
        try:
            call.run(part.procedure, {"columns": first} | part.args)
        except (errors.PolicyDenied, errors.TooFewRows, errors.KeyMismatch) as error:
            entry = part.entry if error.refusal.get("rule") in UNDECLARED else {}
            return Obstacle(part.name, _sites_of(error), _reason_of(error), entry)
        return None

    if obstacle := asked(_Part(dataset, "usable", {}, {})):
        return Check([obstacle])
    parts = [
        _Part(variable.column_name, "usable", {"columns": selection.formula(variable.term)}, listed("derived", variable))
        for variable in {variable.term: variable for variable in variables}.values()
    ]
    for weight in (selection.variable(name) for name in (sample_weight, offset) if name):
        args = {"weight": selection.formula(weight.term), **ONE_BIN}
        parts.append(_Part(weight.name, "prepare", args, listed("weights", weight)))
    for test in dict.fromkeys(test for condition in selection._conditions for test in _tests_in(condition)):
        parts.append(_Part(selection.formula(test), "usable", {"where": selection.formula(test)}, _declaring(test, selection)))
    obstacles = [obstacle for obstacle in side_by_side(asked, parts) if obstacle]
    if where and not obstacles and (obstacle := asked(_Part(where, "usable", {"where": selection.cohort()}, {}))):
        obstacles.append(obstacle)
    if label and not obstacles:
        obstacles += _thin_classes(Call(snapshot, dataset, where), first, label)
    if label and not obstacles:
        obstacles += _together(client, selection, label, columns, where=where, sample_weight=sample_weight, offset=offset)
    return Check(obstacles)


def _together(client: "Client", selection: Selection, label: str, columns: Columns, **rows: str | None) -> list[Obstacle]:
    """Some rules are for pairs of columns, or for a join. Only a fit meets them, so one is begun, and stopped after a step."""
    from .linear import LogisticRegression, Ridge

    variable = selection.variable(label)
    model = (LogisticRegression if variable.levels else Ridge)(max_iter=1, client=client)
    warnings = _arguments.HELD.set([])
    try:
        model.fit(selection.dataset.name, label, columns, **rows)
    except (errors.PolicyDenied, errors.CrossSiteRows, errors.KeyMismatch) as error:
        return [Obstacle("the columns together", _sites_of(error), _reason_of(error), {})]
    except (errors.TooFewRows, errors.NumericallyUnstable, errors.ScriptError, errors.LimitExceeded, ValueError):
        # These depend on the model's options, and no policy is the cause.
        pass
    finally:
        _arguments.HELD.reset(warnings)
    return []


def _thin_classes(call: Call, first: str, label: str) -> list[Obstacle]:
    """Runs a fit's own check of its label. One that has no two classes is a regression's."""
    if len(call.selection.variable(label).classes) == 2:
        try:
            call.run("prepare", {"columns": first, "classes": True, **call.label(label), **ONE_BIN})
        except errors.TooFewRows as error:
            sites = _sites_of(error) or sorted(call.question.unable(error) if call.question else ())
            return [Obstacle(label, sites, f"{_reason_of(error)}. {error.hint}", {})]
        except errors.ScriptError:
            pass
    return []


def _sites_of(error: errors.LarkspurError) -> list[str]:
    return sorted([error.refusal["site"], *error.refusal["other_sites"]]) if error.refusal else []


def _reason_of(error: errors.LarkspurError) -> str:
    return error.message.partition(" refused: ")[2] or error.message


def _tests_in(condition: Term) -> Iterator[Term]:
    if condition.operator in ("And", "Or", "Not"):
        for operand in condition.operands:
            yield from _tests_in(operand)
    else:
        yield condition


def _declaring(test: Term, selection: Selection) -> dict[str, Any]:
    """Empty unless it tests one stored column, or a fold, against a constant."""
    subjects = [one for one in test.operands if one.operator != "constant"]
    if len(subjects) != 1 or subjects[0].operator not in ("fold", "column"):
        return {}
    if subjects[0].operator == "fold":
        return {"fold_seeds": [subjects[0].operands[1]]}
    column = subjects[0].operands[0]
    has_cuts = test.operator in COMPARISONS and column.kind in ("number", "date")
    cuts = [one.operands[0] for one in test.operands if one.operator == "constant" and has_cuts]
    dataset, name = selection._find(column.name)
    return {"segments": {dataset: {name: [date_text(cut) if column.kind == "date" else repr(cut).removesuffix(".0") for cut in cuts]}}}


def _merged(some: Any, more: Any) -> Any:
    if isinstance(some, list):
        return list(dict.fromkeys(some + more))
    return some | {key: _merged(some[key], value) if key in some else value for key, value in more.items()}
