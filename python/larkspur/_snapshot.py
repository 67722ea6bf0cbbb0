"""Keeps a public call, with its catalog and its jobs, to one version of each site's data."""

from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import is_dataclass
from datetime import date
from functools import partial, wraps
from typing import TYPE_CHECKING, Any, ParamSpec, TypeVar, cast

from . import _able, _transcript, errors
from ._selection import Selection
from .catalog import Dataset
from .job import Result

if TYPE_CHECKING:
    from .client import Arguments, Client

TRIES = 3

P = ParamSpec("P")
T = TypeVar("T")

_AS_OF: ContextVar[dict[str, date | None]] = ContextVar("as_of")
"""The dates of the rows that the current call's jobs have read."""


def restarting(call: Callable[P, T]) -> Callable[P, T]:
    """For a public call that takes a `Snapshot`: if a site publishes meanwhile, it starts again from the catalog.

    So it does without a lender that cannot answer, if its client is from `where_able`.
    """

    def on_one_version(*args: P.args, **options: P.kwargs) -> T:
        for _ in range(TRIES - 1):
            with suppress(errors.VersionUnavailable):
                return _dated(partial(call, *args, **options))
            _transcript.current().forget()
        return _dated(partial(call, *args, **options))

    @wraps(call)
    def restarted(*args: P.args, **options: P.kwargs) -> T:
        client, run = _client_of(args[0] if args else options.get("model")), partial(on_one_version, *args, **options)
        return _transcript.resumable(partial(_able.among_able, client, run) if getattr(client, "_able", False) else run)

    return restarted


def _note(dates: Mapping[str, date | None]) -> None:
    """Of a call whose jobs have different cohorts, the earliest counts."""
    known = _AS_OF.get({})
    for site, day in dates.items():
        before = known.get(site, day)
        known[site] = day and before and min(day, before)


def as_text(dates: Mapping[str, date | None]) -> dict[str, str | None]:
    return {site: day and day.isoformat() for site, day in dates.items()}


def _dated(call: Callable[[], T]) -> T:
    """A frame has the dates in `attrs`, as text, since pandas writes those as JSON. A model keeps those of its fit."""
    dates: dict[str, date | None] = {}
    outer = _AS_OF.set(dates)
    try:
        result: Any = call()
    finally:
        _AS_OF.reset(outer)
    _note(dates)
    if hasattr(result, "attrs"):
        result.attrs["as_of"] = as_text(dates)
    elif is_dataclass(result):
        vars(result)["as_of"] = dates
    return cast(T, result)


def _client_of(subject: Any) -> Any:
    """Of a search, of a model, or itself."""
    model = getattr(subject, "estimator", subject)
    return getattr(model, "client", model)


class Snapshot:
    """The catalog as one call read it. The call's arguments take their columns, levels and sites from it.

    So all of the call's jobs go through `run`, which gives out no result of any other version. A cohort's may be an
    earlier one that the catalog names, and that has the same columns.
    """

    def __init__(self, client: "Client") -> None:
        self.client = _able.answering(client)
        self.catalog: dict[str, Dataset] = _transcript.current().catalog(self.client)
        self._versions = _versions(self.catalog, self.catalog)
        holdings = [held for dataset in self.catalog.values() for held in dataset.federation_map]
        self._earlier = {(held.site, version) for held in holdings for version in held.earlier_versions}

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
        try:
            result = _transcript.current().run(self.client, script, args, tolerance=tolerance, force=force)
        except (errors.Unavailable, errors.Unauthorized, errors.Cancelled, errors.SiteUnreachable):
            raise
        except errors.LarkspurError:
            # A script for one version may fail on the next, and some callers take a refusal for an answer.
            self._require_current(datasets)
            raise
        for site, version in result.versions.items():
            if self._versions.get(site, version) != version and (site, version) not in self._earlier:
                raise _published(site)
        if result.versions.keys() != _versions(self.catalog, datasets).keys():
            self._require_current(datasets)
        _note(result.as_of)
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
