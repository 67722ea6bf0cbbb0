"""A job, from its acceptance to its result."""

import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import date
from functools import cached_property
from typing import Any
from urllib.parse import quote

import numpy as np

from . import _ages, _transcript, errors
from ._coordinators import Coordinators
from ._labels import Matrix, labelled
from ._progress import ProgressLine, someone_is_watching
from .catalog import dates_in
from .plan import Plan
from .status import Status

POLL_SECONDS = 1.0

Progress = bool | Callable[[Status], None] | None


class Result(Mapping[str, Matrix]):
    """A completed job's outputs by name, each a two-dimensional array, and where they came from."""

    def __init__(self, job: dict[str, Any], outputs: dict[str, dict[str, Any]]) -> None:
        self.job_id: str = job["id"]
        self.versions: dict[str, str] = job["versions"]
        self.as_of: dict[str, date | None] = {**dict.fromkeys(self.versions), **dates_in(job)}
        self.newer_rows_at: list[str] = job.get("newer_rows_at", [])
        self.estimated_error: dict[str, float] = job["estimated_error"]
        self.printed: list[str] = job["printed"]
        self.stats: dict[str, int] = job["stats"]
        self.script: str = job["script"]
        self.args: dict[str, Any] = job["args"]
        self._outputs = {
            name: np.array(output["values"], dtype=np.float64).reshape(output["rows"], output["cols"])
            for name, output in outputs.items()
        }
        self._names = {name: (output.get("row_names"), output.get("col_names")) for name, output in outputs.items()}

    def frame(self, output: str, index: Sequence[Any] | None = None, columns: Sequence[Any] | None = None) -> Any:
        """An output as a pandas frame, by default with the names that it had in the script. Without pandas, an array."""
        rows, cols = self._names[output]
        return labelled(self[output], rows if index is None else index, cols if columns is None else columns)

    def __getitem__(self, output: str) -> Matrix:
        return self._outputs[output]

    def __iter__(self) -> Iterator[str]:
        return iter(self._outputs)

    def __len__(self) -> int:
        return len(self._outputs)

    def __repr__(self) -> str:
        shapes = ", ".join(f"{name} ({value.shape[0]} x {value.shape[1]})" for name, value in self.items())
        return f"<Result of job {self.job_id}: {shapes or 'no outputs'}>"


class Job:
    """A handle on an accepted job, which carries on whatever becomes of this process."""

    def __init__(self, coordinators: Coordinators, job_id: str) -> None:
        self.id = job_id
        self._coordinators = coordinators
        self._path = f"/v1/jobs/{quote(job_id, safe='')}"

    def status(self) -> Status:
        return Status.from_reply(self._coordinators.call("GET", self._path))

    @cached_property
    def plan(self) -> Plan:
        return Plan.from_reply(self._coordinators.call("GET", f"{self._path}/plan"))

    def cancel(self) -> None:
        """A job that has already ended stays as it is, but can no longer be resumed."""
        self._coordinators.call("DELETE", self._path)

    def repeat(self) -> "Job":
        """A new job with the same script, arguments and versions of the data. This one must have ended."""
        reply = self._coordinators.call("POST", f"{self._path}/repeat?request_id={uuid.uuid4()}")
        return Job(self._coordinators, reply["id"])

    def resume(self, wait_for_sites: float | None = None) -> "Job":
        """A new job that goes on where this one stopped. This one must have failed with `SiteUnreachable` in the last day."""
        query = "" if wait_for_sites is None else f"?wait_for_sites={wait_for_sites:f}"
        return Job(self._coordinators, self._coordinators.call("POST", f"{self._path}/resume{query}")["id"])

    def share(self, analyst: str) -> None:
        """Lets another analyst give this job as a library procedure's `model`."""
        self._coordinators.call("POST", f"{self._path}/share?analyst={quote(analyst, safe='')}")

    def result(self, timeout: float | None = None, progress: Progress = None) -> Result:
        """Waits for the job to end. If it failed, raises its error.

        After `timeout` seconds it raises TimeoutError, and the job carries on. `progress` is called once a second; True
        prints a line instead, which is the default in a terminal or a notebook.
        """
        line = ProgressLine(lambda: self.plan.estimate["round_trips"] if self.plan.trips_are_known else 0)
        if progress is None:
            progress = someone_is_watching()
        try:
            job = self._await_end(timeout, line if progress is True else progress or None)
        finally:
            line.clear()
        if job["state"] == "FAILED":
            error = errors.from_reply(job["error"], job["script"], self.id)
            if isinstance(error, errors.SiteUnreachable):
                error._resume = lambda wait: self.resume(wait).result(progress=progress)
            raise error
        result = Result(job, {name: self._output(name) for name in job["outputs"]})
        # A call of several jobs warns once, at its end.
        if not _transcript.CURRENT.get():
            _ages.warn_of_newer_rows(result.as_of, result.newer_rows_at)
        return result

    def _await_end(self, timeout: float | None, report: Callable[[Status], None] | None) -> dict[str, Any]:
        deadline = float("inf") if timeout is None else time.monotonic() + timeout
        while True:
            wait = min(POLL_SECONDS if report else 10 * POLL_SECONDS, max(0, deadline - time.monotonic()))
            path = f"{self._path}?wait={wait:.3f}"
            job: dict[str, Any] = self._coordinators.call("GET", path, held=wait, deadline=deadline)
            status = Status.from_reply(job)
            if status.ended:
                return job
            if time.monotonic() >= deadline:
                raise TimeoutError(f"job {self.id} is still {status.state.lower()}")
            if report:
                report(status)

    def _output(self, name: str) -> Any:
        return self._coordinators.call("GET", f"{self._path}/outputs/{quote(name, safe='')}")

    def __repr__(self) -> str:
        return f"<Job {self.id}>"
