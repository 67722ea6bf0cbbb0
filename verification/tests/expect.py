"""Assertions on how a job ended."""

from ..harness.api import Outcome
from ..harness.error import TOLERANCE, worst_error


def completes(outcome: Outcome) -> Outcome:
    assert outcome.completed, outcome.job
    return outcome


def matches(outcome: Outcome, **references) -> None:
    assert sorted(completes(outcome).outputs) == sorted(references)
    assert worst_error(outcome.outputs, references) <= TOLERANCE


def fails(outcome: Outcome, *codes: str, line: int | None = None) -> None:
    assert outcome.job["state"] == "FAILED" and outcome.code in codes, outcome.job
    assert not outcome.outputs
    assert outcome.error["message"] and "Exception" not in outcome.error["message"], outcome.error
    assert line is None or outcome.error.get("line") == line, outcome.error
