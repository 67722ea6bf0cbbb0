"""What the checks found."""

from collections import defaultdict
from dataclasses import dataclass, field

SHOWN = 3


@dataclass
class Findings:
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))  # by the claim they break
    figures: list[str] = field(default_factory=list)

    def violate(self, claim: str, how: str) -> None:
        self.violations[claim].append(how)

    def lines(self) -> list[str]:
        lines = list(self.figures)
        for claim, cases in self.violations.items():
            lines += [f"VIOLATED {claim} ({len(cases)})", *(f"  {case[:400]}" for case in cases[:SHOWN])]
        return lines
