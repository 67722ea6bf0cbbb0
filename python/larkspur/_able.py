"""Runs a call of a client from `where_able` again, without the lenders that could not answer it."""

import re
from collections.abc import Callable, Mapping
from contextlib import suppress
from contextvars import ContextVar, copy_context
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from . import _arguments, errors

if TYPE_CHECKING:
    from ._diagnosis import Question
    from .client import Client

T = TypeVar("T")

SUSPECT_SHARE = 1 / 3
"""Lenders with at most this share of the rows together are left out on a guess."""

Reasons = Mapping[str, str]
"""Why each of some lenders cannot answer."""


@dataclass
class Try(Generic[T]):
    """One run of the whole call, all of whose jobs leave out the same lenders."""

    left_out: Reasons
    client: "Client"
    question: "Question | None" = None
    """That of its last job."""
    warnings: list[str] = field(default_factory=list)
    result: T | None = None
    error: errors.LarkspurError | None = None


CURRENT: ContextVar[Try[Any] | None] = ContextVar("try", default=None)


def left_out() -> list[str]:
    current = CURRENT.get()
    return sorted(current.left_out) if current else []


def answering(client: "Client") -> "Client":
    """The client through which the current call's jobs go."""
    current = CURRENT.get()
    return current.client if current and client._able else client


def among_able(client: "Client", call: Callable[[], T]) -> T:
    first = last = _tried(client, {}, call)
    # The call's arguments were good, so a ValueError means that they name what has gone with a lender.
    with suppress(ValueError):
        last = _without_unable(client, last, call)
        last = _without_suspects(client, last, call)
    if last.error and not first.error:
        last = first
    for message in last.warnings:
        _arguments.warn(message)
    if last.error:
        if last.left_out:
            last.error.message += f" (without {', '.join(sorted(last.left_out))}, which could not answer)"
        raise last.error from (None if last is first else first.error)
    for reason in dict.fromkeys(last.left_out.values()):
        _arguments.warn(f"left out {', '.join(name for name, own in sorted(last.left_out.items()) if own == reason)}: {reason}")
    return _naming(last.result, sorted(last.left_out))


def _without_unable(client: "Client", last: Try[T], call: Callable[[], T]) -> Try[T]:
    while unable := _unable(last):
        last = _tried(client, {**last.left_out, **unable}, call)
    return last


def _without_suspects(client: "Client", failed: Try[T], call: Callable[[], T]) -> Try[T]:
    """Leaves them out until the call is answered, and then takes back each that it can be answered with, the largest first."""
    rows = {held.site: held.rows for held in failed.question.call.selection.holdings} if failed.question else {}
    best = failed
    suspects: list[str] = []
    more: Reasons = {}
    while best.error:
        spare = SUSPECT_SHARE * sum(rows.values()) - sum(rows.get(name, 0) for name in suspects)
        is_unexplained = isinstance(best.error, errors.TooFewRows) and not best.error.refusal
        if not (more := best.question.suspects(spare) if best.question and is_unexplained else {}):
            return failed
        suspects += more
        best = _without_unable(client, _tried(client, {**best.left_out, **more}, call), call)
    # The call has failed with the last one already, if that went alone.
    for lender in sorted(suspects[:-1] if len(more) == 1 else suspects, key=lambda name: -rows.get(name, 0)):
        again = _tried(client, {name: why for name, why in best.left_out.items() if name != lender}, call)
        best = best if again.error else again
    return best


def _tried(client: "Client", reasons: Reasons, call: Callable[[], T]) -> Try[T]:
    own: Try[T] = Try(reasons, client._strict(*reasons))

    def run() -> None:
        CURRENT.set(own)
        _arguments.HELD.set(own.warnings)
        try:
            own.result = call()
        except errors.LarkspurError as error:
            own.error = error

    copy_context().run(run)
    return own


def _unable(last: Try[Any]) -> Reasons:
    """Nobody, if the call has its answer, or if leaving lenders out would not help or is not allowed."""
    error, question = last.error, last.question
    if error and error.refusal:
        sites = sorted([error.refusal["site"], *error.refusal["other_sites"]])
        unable = dict.fromkeys(sites, error.message.partition(" refused: ")[2] or error.message)
        is_allowed = error.refusal["can_leave_out"]
    else:
        if isinstance(error, errors.SiteUnreachable):
            unable = dict.fromkeys(_down(last.client, error), "it cannot be reached")
        else:
            unable = question.unable(error) if question else {}
        is_allowed = not question or question.allows_without(unable)
    if error and unable and not is_allowed and isinstance(error, errors.TooFewRows | errors.PolicyDenied | errors.SiteUnreachable):
        names = ", ".join(unable)
        error.message += f". The call cannot leave out {names}: too few lenders would be left for the sites' policies, or for its join"
    return unable if is_allowed and not unable.keys() <= last.left_out.keys() else {}


def _down(client: "Client", error: errors.SiteUnreachable) -> list[str]:
    """Those that the error names. Another may be down, and not be needed."""
    named = re.findall(r"[\w.-]*\w", error.message)
    sites = client._coordinators.call("GET", "/v1/sites")["sites"]
    return [site["name"] for site in sites if not site["reachable"] and site["name"] in named]


def _naming(result: Any, lenders: list[str]) -> Any:
    """A count has no place for them."""
    if hasattr(result, "attrs"):
        result.attrs["left_out"] = lenders
    elif hasattr(result, "__dict__"):
        vars(result)["left_out_" if hasattr(result, "fit") else "left_out"] = lenders
    return result
