"""The dates of the rows that each site answers from. `freshness` is a method of `Client`."""

from importlib.util import find_spec
from typing import TYPE_CHECKING, Any

from ._labels import table
from ._snapshot import Snapshot

if TYPE_CHECKING:
    from .client import Client

ALL = "all"
CLOSED = "closed"


def freshness(client: "Client", dataset: str) -> Any:
    """A frame with a row for each site that holds the dataset. Without pandas, a dict of its columns.

    Column "all" has the date of the version that answers a job without a cohort, and each other column that of the
    version that answers any cohort on the column of that name. Some may get a later one. It is None where the owner has stated
    no date, and "closed" where an erasure has left no such version.
    """
    holdings = Snapshot(client).select(dataset, None).dataset.federation_map
    views = dict.fromkeys([ALL, *(view for held in holdings for view in (*held.as_of, *held.closed_views))])
    dates = {view: {held.site: CLOSED if view in held.closed_views else held.as_of.get(view) for held in holdings} for view in views}
    return table(dates, sorted(dates[ALL])) if find_spec("pandas") else dates
