"""One exception class for each error code. docs/errors.md gives the remedies."""

from collections.abc import Callable
from typing import Any, ClassVar


class LarkspurError(Exception):
    """`line` counts from 1 in the script, and `source` is the text of that line.

    If a site's gate refused, `refusal` has its "rule", the "site", the "other_sites" that did too, whether the job
    "can_leave_out" them all, and the "columns" that it concerns.
    """

    code: ClassVar[str] = "ERROR"

    def __init__(
        self,
        message: str,
        hint: str | None = None,
        line: int | None = None,
        source: str | None = None,
        job_id: str | None = None,
        refusal: dict[str, Any] | None = None,
    ) -> None:
        super().__init__(message)
        self.message = message
        self.hint = hint
        self.line = line
        self.source = source
        self.job_id = job_id
        self.refusal = refusal or {}

    def __str__(self) -> str:
        lines = [self.message]
        if self.line:
            lines.append(f"  line {self.line}: {self.source}" if self.source else f"  line {self.line}")
        if self.hint:
            lines.append(self.hint)
        return "\n".join(lines)


def from_reply(error: dict[str, Any], script: str = "", job_id: str | None = None) -> LarkspurError:
    """A code that is newer than this client gives the base class."""
    kind = next((kind for kind in LarkspurError.__subclasses__() if kind.code == error["code"]), LarkspurError)
    line = error.get("line")
    source = dict(enumerate(script.split("\n"), start=1)).get(line or 0, "").strip()
    return kind(error["message"], error.get("hint"), line, source or None, job_id, error.get("refusal"))


class ScriptError(LarkspurError):
    """Syntax, shapes, an unknown name, or the script's own `stop`."""

    code = "SCRIPT_ERROR"


class Unsupported(LarkspurError):
    """Valid DML that Larkspur does not implement."""

    code = "UNSUPPORTED"


class RowDataRelease(LarkspurError):
    """Row-level data would leave a site, or the script picks out single rows."""

    code = "ROW_DATA_RELEASE"


class TooFewRows(LarkspurError):
    """An aggregate rests on fewer than 50 rows at some site, or a few rows dominate it."""

    code = "TOO_FEW_ROWS"


class CrossSiteRows(LarkspurError):
    """An operation needs two sites' values in one row."""

    code = "CROSS_SITE_ROWS"


class KeyMismatch(LarkspurError):
    """Joined datasets do not have the same keys."""

    code = "KEY_MISMATCH"


class PolicyDenied(LarkspurError):
    """A site does not admit this analyst, dataset or script."""

    code = "POLICY_DENIED"


class NumericallyUnstable(LarkspurError):
    """The result cannot be vouched for to the tolerance."""

    code = "NUMERICALLY_UNSTABLE"


class SiteUnreachable(LarkspurError):
    """A site that the job needs has been silent for two minutes, or for its `wait_for_sites`."""

    code = "SITE_UNREACHABLE"

    # In a slot, which a pickle leaves out: it holds a client.
    __slots__ = ("_resume",)
    _resume: Callable[[float | None], Any]

    def resume(self, wait_for_sites: float | None = None) -> Any:
        """Carries on the call that raised this, on the same versions of the data, and returns what that would have."""
        if not hasattr(self, "_resume"):
            raise NotResumable("no call can go on from this error", "Use job(error.job_id).resume(), or call it again.")
        return self._resume(wait_for_sites)


class VersionUnavailable(LarkspurError):
    """A site no longer holds the data that the job began on."""

    code = "VERSION_UNAVAILABLE"


class LimitExceeded(LarkspurError):
    """The job, or the number of jobs, is too large."""

    code = "LIMIT_EXCEEDED"


class Cancelled(LarkspurError):
    """The job was cancelled."""

    code = "CANCELLED"


class InternalError(LarkspurError):
    """A bug in Larkspur."""

    code = "INTERNAL"


class Unauthorized(LarkspurError):
    """The token is unknown, expired or revoked."""

    code = "UNAUTHORIZED"


class NotFound(LarkspurError):
    """You have no such job, or it has no such output."""

    code = "NOT_FOUND"


class NotReady(LarkspurError):
    """The job has not ended."""

    code = "NOT_READY"


class NotResumable(LarkspurError):
    """The job did not fail for want of a site, or its replies are no longer kept."""

    code = "NOT_RESUMABLE"


class RequestIdReused(LarkspurError):
    """You gave this request id to a job with another script or other arguments."""

    code = "REQUEST_ID_REUSED"


class Unavailable(LarkspurError):
    """No coordinator could be reached. Jobs that were accepted are not affected.

    A submission may have been accepted all the same. Sent again with this `request_id`, it does not run twice.
    """

    code = "UNAVAILABLE"
    request_id: str | None = None
