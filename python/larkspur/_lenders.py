"""Confines a client's calls to some of the sites."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple
from urllib.parse import urlencode

from ._coordinators import Coordinators


class Choice(NamedTuple):
    """One call of `only`, which keeps the sites that it names, or of `without`."""

    names: Sequence[str]
    keep: bool


class SomeSites:
    """Stands in for the coordinators, and names the sites in each call that depends on them."""

    def __init__(self, whole: "Coordinators | SomeSites", names: Sequence[str], *, keep: bool) -> None:
        self.addresses: list[str] = whole.addresses
        self._whole = whole
        self._names = names
        self._keep = keep
        known = _names_of(whole)
        for name in names:
            if name not in known:
                raise ValueError(f"there is no site named {name!r}; this client's sites are {known}")
        if not any(map(self._covers, known)):
            raise ValueError("no site would be left")

    def call(
        self, method: str, path: str, body: dict[str, Any] | None = None, held: float = 0, deadline: float = math.inf
    ) -> Any:
        names, keep = self._choice()
        if names and body is not None and path in ("/v1/jobs", "/v1/explain"):
            body = body | {"sites" if keep else "without": names}
        elif names and path == "/v1/datasets":
            path += "?" + urlencode({"site" if keep else "without": names}, doseq=True)
        return self._root().call(method, path, body, held, deadline)

    def _root(self) -> Coordinators:
        return self._whole._root() if isinstance(self._whole, SomeSites) else self._whole

    def _covers(self, site: str) -> bool:
        return (site in self._names) == self._keep

    def _choice(self) -> Choice:
        """All the calls as one. "All but these" never becomes a list of the others, which might lack a lender."""
        if self._keep or not isinstance(self._whole, SomeSites):
            return Choice(list(self._names), self._keep)
        earlier = self._whole._choice()
        if earlier.keep:
            return Choice(list(filter(self._covers, earlier.names)), True)
        return Choice([*earlier.names, *self._names], False)


def _names_of(sites: Coordinators | SomeSites) -> list[str]:
    if isinstance(sites, SomeSites):
        return list(filter(sites._covers, _names_of(sites._whole)))
    return [site["name"] for site in sites.call("GET", "/v1/sites")["sites"]]
