"""Where a script's operators will run, and at what cost."""

from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True, repr=False)
class Plan:
    """The fields are those of `Plan` in the API's description. It prints as `larkspur explain` does."""

    estimate: dict[str, float]
    operators: list[dict[str, Any]]
    choices: list[dict[str, Any]]
    warnings: list[str]
    text: str
    trips_are_known: bool = False

    @staticmethod
    def from_reply(reply: dict[str, Any]) -> "Plan":
        return Plan(reply["estimate"], reply["operators"], reply["choices"], reply["warnings"], reply["text"], reply.get("trips_are_known", False))

    def __repr__(self) -> str:
        return self.text
