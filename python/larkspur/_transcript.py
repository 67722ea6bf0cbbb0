"""Lets a call that failed for want of a site go on: it runs again, and is answered from what it had."""

import copy
from collections.abc import Callable, Hashable
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any, TypeVar

from . import errors

if TYPE_CHECKING:
    from .client import Client
    from .job import Result

T = TypeVar("T")


class Transcript:
    """The catalogs that one public call has read, how each of its jobs has ended, and by site and cohort the version that they rest on."""

    def __init__(self, earlier: dict[Hashable, Any] | None = None, wait_for_sites: float | None = None) -> None:
        self._earlier = dict(earlier or {})
        self._entries = dict(self._earlier)
        self._wait = wait_for_sites
        self.versions: dict[Hashable, str] = {}

    def catalog(self, client: "Client") -> Any:
        """The same for the calls within the call."""
        key = client._chosen
        return self._entries[key] if key in self._entries else self._entries.setdefault(key, client.datasets())

    def has_begun(self, client: "Client", *job: Any, **options: Any) -> bool:
        """Whether the job was sent before the call was resumed."""
        return _key(client, job, options) in self._earlier

    def run(self, client: "Client", *job: Any, **options: Any) -> "Result":
        key = _key(client, job, options)
        known = self._earlier.get(key)
        try:
            if isinstance(known, errors.SiteUnreachable) and known.job_id:
                result = client.job(known.job_id).resume(self._wait).result()
            elif isinstance(known, errors.LarkspurError) and known.job_id:
                result = client.job(known.job_id).result()
            elif known is None or isinstance(known, errors.LarkspurError):
                result = client.run(*job, **options, wait_for_sites=self._wait)
            else:
                result = known
        except errors.LarkspurError as error:
            self._entries[key] = copy.copy(error)
            raise
        self._entries[key] = result
        return result

    def forget(self) -> None:
        """For a call that starts again on newer data."""
        self._earlier.clear()
        self._entries.clear()
        self.versions.clear()


def _key(client: "Client", job: Any, options: Any) -> Hashable:
    return client._chosen, repr((job, options))


CURRENT: ContextVar[Transcript | None] = ContextVar("transcript", default=None)


def current() -> Transcript:
    return CURRENT.get() or Transcript()


def resumable(call: Callable[[], T], transcript: Transcript | None = None) -> T:
    """Makes the call. If it raises `SiteUnreachable`, the error's `resume` carries it on."""
    if CURRENT.get() and not transcript:
        return call()
    own = transcript or Transcript()
    token = CURRENT.set(own)
    try:
        return call()
    except errors.SiteUnreachable as error:
        error._resume = lambda wait: resumable(call, Transcript(own._entries, wait))
        raise
    finally:
        CURRENT.reset(token)
