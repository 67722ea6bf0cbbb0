"""Keeps a public call, with its catalog and its jobs, to one version of each site's data."""

import copy
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from functools import partial, wraps
from typing import TYPE_CHECKING, Any, ParamSpec, TypeVar

from . import _able, _ages, _transcript, errors
from ._selection import Selection
from .catalog import Dataset
from .job import Result

if TYPE_CHECKING:
    from .client import Arguments, Client

TRIES = 3

COHORT = ("data", "where", "expected", "actual", "newest")
"""The library's arguments by which a site chooses the version that answers."""

P = ParamSpec("P")
T = TypeVar("T")


def restarting(call: Callable[P, T]) -> Callable[P, T]:
    """For a public call that takes a `Snapshot`: if a site publishes meanwhile, it starts again from the catalog.

    So it does without a lender that cannot answer, if its client is from `where_able`. Of calls within calls, the outermost starts again.
    """

    def on_one_version(*args: P.args, **options: P.kwargs) -> T:
        for _ in range(0 if _ages.is_within_a_call() else TRIES - 1):
            with suppress(errors.VersionUnavailable):
                return _ages.dated(partial(call, *args, **options))
            _transcript.current().forget()
        return _ages.dated(partial(call, *args, **options))

    @wraps(call)
    def restarted(*args: P.args, **options: P.kwargs) -> T:
        client, run = _client_of(args[0] if args else options.get("model")), partial(on_one_version, *args, **options)
        return _transcript.resumable(partial(_able.among_able, client, run) if getattr(client, "_able", False) else run)

    return restarted


def _client_of(subject: Any) -> Any:
    """Of a search, of a model, or itself."""
    model = getattr(subject, "estimator", subject)
    return getattr(model, "client", model)


class Snapshot:
    """The catalog as one call read it. The call's arguments take their columns, levels and sites from it.

    So all of the call's jobs go through `run`, which gives out no result of any other version. A cohort's may be an
    earlier one that the catalog names, and that has the same columns. All the call's jobs on that cohort must then have it.
    """

    def __init__(self, client: "Client") -> None:
        self.client = _able.answering(client)
        self.catalog: dict[str, Dataset] = _transcript.current().catalog(self.client)
        self._versions = _versions(self.catalog, self.catalog)
        holdings = [held for dataset in self.catalog.values() for held in dataset.federation_map]
        self._earlier = {(held.site, version) for held in holdings for version in held.earlier_versions}
        self._gives_figures = True

    @property
    def aside(self) -> "Snapshot":
        """For jobs that only tell the call what to ask. Their rows do not date its result."""
        other = copy.copy(self)
        other._gives_figures = False
        return other

    @property
    def has_earlier_versions(self) -> bool:
        return bool(self._earlier)

    def select(self, dataset: str, where: str | None) -> Selection:
        return Selection(self.catalog, dataset, where, self._require_unknown, bool(self.client._choices))

    def run(
        self,
        script: str,
        datasets: Collection[str],
        args: "Arguments | None" = None,
        *,
        tolerance: float | None = None,
        force: Mapping[str, str] | None = None,
    ) -> Result:
        """`datasets` are those of the catalog that the script reads."""
        transcript, options = _transcript.current(), {"tolerance": tolerance, "force": force}
        is_new = not transcript.has_begun(self.client, script, args, **options)
        try:
            result = transcript.run(self.client, script, args, **options)
        except (errors.Unavailable, errors.Unauthorized, errors.Cancelled, errors.SiteUnreachable):
            raise
        except errors.LarkspurError:
            # A script for one version may fail on the next, and some callers take a refusal for an answer.
            self._require_current(datasets)
            raise
        cohort = tuple((args or {}).get(name) for name in COHORT)
        earlier = {(site, version) for site, version in result.versions.items() if self._versions.get(site, version) != version}
        if unknown := earlier - self._earlier:
            raise _published(min(unknown)[0])
        # A site that has gone back to an earlier version answers from it too, and its columns may then be others.
        if (earlier and is_new) or result.versions.keys() != _versions(self.catalog, datasets).keys():
            self._require_current(datasets)
        for site, version in result.versions.items():
            if transcript.versions.setdefault((site, cohort), version) != version:
                raise errors.VersionUnavailable(f"{site} answered two jobs of this call from different versions", "Call it again.")
        if self._gives_figures:
            _ages.note(result.as_of, result.newer_rows_at)
        return result

    def _require_unknown(self, dataset: str) -> None:
        """The catalog lacks a dataset that a site withholds. The plan of a script that reads it raises that site's refusal.

        If there is a plan, the dataset has come since the catalog was read.
        """
        with suppress(errors.ScriptError):
            self.client.explain("print(nrow(read($dataset)))", {"dataset": dataset})
            raise _came_or_went(dataset)

    def _require_current(self, datasets: Collection[str]) -> None:
        """Also notices a site that has begun, or ceased, to hold a part of a dataset."""
        current = self.client.datasets()
        if gone := set(datasets) - current.keys():
            # Some callers take too few rows for an answer, and it would be one of another version.
            with suppress(errors.TooFewRows):
                self._require_unknown(min(gone))
            raise _came_or_went(min(gone))
        if changed := _versions(self.catalog, datasets).items() ^ _versions(current, datasets).items():
            raise _published(min(site for site, _ in changed))


def _versions(catalog: Mapping[str, Dataset], datasets: Collection[str]) -> dict[str, str | None]:
    return {held.site: held.version for name in datasets if name in catalog for held in catalog[name].federation_map}


def _published(site: str) -> errors.VersionUnavailable:
    return errors.VersionUnavailable(f"{site} published new data during this call", "Call it again.")


def _came_or_went(dataset: str) -> errors.VersionUnavailable:
    return errors.VersionUnavailable(f"a site began or ceased to offer '{dataset}' during this call", "Call it again.")
