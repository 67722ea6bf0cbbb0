"""Where a job stands."""

from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Status:
    """A job at one moment. `state` is QUEUED, RUNNING, COMPLETED or FAILED. Until it completes, `printed` has its last lines, unchecked."""

    state: str
    attempt: int
    waiting_for: str | None
    stats: dict[str, int]
    printed: tuple[str, ...] = ()

    @staticmethod
    def from_reply(job: dict[str, Any]) -> "Status":
        return Status(job["state"], job["attempt"], job.get("waiting_for"), job["stats"], tuple(job.get("printed", ())))

    @property
    def ended(self) -> bool:
        return self.state in ("COMPLETED", "FAILED")
