"""All that a trial saw from outside. Times are seconds since 1970, on the clock that the nodes use too."""

import gzip
import json
import math
import re
from collections import defaultdict
from dataclasses import asdict, dataclass, field, replace
from datetime import datetime
from pathlib import Path
from typing import Iterator

from ..harness.api import ENDED
from .book import Book, Editions
from .work import Work, sites_of

ANOTHER_SCRIPT = "print(1)"  # submitted under a request_id that is taken


@dataclass(frozen=True)
class Exchange:
    """One HTTP request. With no reply, the status is None."""

    coordinator: str
    method: str
    path: str
    request: dict | None
    sent: float
    received: float
    status: int | None
    reply: dict | None

    @property
    def reuses_the_request_id(self) -> bool:
        return (self.request or {}).get("script") == ANOTHER_SCRIPT


@dataclass(eq=False)
class Order:
    """One request_id, and every exchange about it."""

    work: Work
    analyst: int
    request_id: str
    exchanges: list[Exchange] = field(default_factory=list)
    wait_for_sites: int | None = None
    resumes: "Order | None" = None

    def __str__(self) -> str:
        return f"job {self.job_id} ({type(self.work).__name__} on {', '.join(self.work.datasets)})"

    @property
    def placed(self) -> float:
        return min(exchange.sent for exchange in self.exchanges)

    @property
    def acceptances(self) -> list[Exchange]:
        return [exchange for exchange in self.exchanges if exchange.status == 202]

    @property
    def job_id(self) -> str | None:
        return next((exchange.reply["id"] for exchange in self.acceptances), None)

    @property
    def views(self) -> list[Exchange]:
        return [exchange for exchange in self.exchanges if exchange.status == 200 and "state" in exchange.reply]

    @property
    def ending(self) -> Exchange | None:
        """The first word of the job's end."""
        return next((view for view in self.views if view.reply["state"] in ENDED), None)

    @property
    def result(self) -> dict:
        return self.ending.reply if self.ending else {}

    @property
    def completed(self) -> bool:
        return self.result.get("state") == "COMPLETED"

    @property
    def code(self) -> str | None:
        return (self.result.get("error") or {}).get("code")

    @property
    def cancelled(self) -> bool:
        return any(exchange.method == "DELETE" for exchange in self.exchanges)

    @property
    def is_watched_closely(self) -> bool:
        return getattr(self.work, "loops", None) == "predict"

    def was_iterating_at(self, fault: "Fault") -> bool:
        """Seen past its first step before the fault, and short of its last one afterwards. It completed."""
        trips = [(view, view.reply["stats"]["round_trips"]) for view in self.views]
        # While the loops are held up, only a step that had already been answered can end.
        since, slack = (fault.struck, 0) if fault.loops_held_since is None else (fault.loops_held_since, 1)
        return (
            self.completed
            and any(view.received < fault.ordered and made > 1 for view, made in trips)
            and any(view.sent > since and made + slack < self.result["stats"]["round_trips"] for view, made in trips)
        )

    def as_of(self, moment: float) -> "Order":
        """With only what its client had been told by then, which a backup that began then must hold."""
        told = [each for each in self.exchanges if each.received < moment]
        # The backup may hold a later job too, so its first request counts as sent and never answered.
        unanswered = [replace(each, status=None, reply=None) for each in self.exchanges[:1]]
        return Order(self.work, self.analyst, self.request_id, told or unanswered)

    def met(self, fault: "Fault") -> bool:
        return fault.ordered < self.ending.received and self.placed < fault.recovered

    def readings(self, output: str) -> list[Exchange]:
        return [each for each in self.exchanges if each.status == 200 and each.path.endswith(f"/outputs/{output}")]


@dataclass
class Fault:
    """A command takes time, so a fault starts somewhere between `ordered` and `struck`."""

    kind: str  # kill, pause, cut, rot, stall, unreadable, clock, deletion, loss, link, settings or removal
    node: str
    ordered: float
    struck: float
    jobs_in_flight: int
    disk: str = "kept"  # or empty, old, corrupt, logless, backed-up, or restored or replaced together with the mark
    lifted: float = math.inf
    recovered: float = math.inf
    intermediates_when_lifted: float | None = None
    aimed_at_loop: bool = False
    loops_held_since: float | None = None  # by a pause that lasted until this fault had struck
    peer: str | None = None  # at the other end of a link
    clock_offset: int = 0  # seconds

    @property
    def may_cost_a_leader(self) -> bool:
        return self.node.startswith("coordinator") and self.kind != "clock"

    @property
    def site(self) -> str:
        """A worker or a master belongs to a site. Any other node stands for itself."""
        return re.sub(r"-(worker-\d+|master)$", "", self.node)


@dataclass(frozen=True)
class Publication:
    site: str
    edition: int
    version: str
    ordered: float
    served: float


@dataclass(frozen=True)
class Skew:
    """A node's clock was so many seconds ahead between those two true times. The first that fits a reading counts."""

    site: str
    seconds: float
    since: float
    until: float


@dataclass
class Record:
    book: Book
    budget: int  # of each site's row memory, in bytes
    workers: int = 0  # of the largest lender
    masked_joins: bool = False
    dealers: set[str] = field(default_factory=set)
    orders: list[Order] = field(default_factory=list)
    given_up: list[Order] = field(default_factory=list)  # by a restore. `orders` has each again, as of the backup
    listings: dict[int, list[dict]] = field(default_factory=dict)  # each analyst's jobs, at the end
    faults: list[Fault] = field(default_factory=list)
    publications: list[Publication] = field(default_factory=list)
    logs: dict[str, Path] = field(default_factory=dict)
    witnessed: dict[str, set[tuple[int, str]]] = field(default_factory=lambda: defaultdict(set))  # seq and hash
    failed_audits: dict[str, str] = field(default_factory=dict)
    highest: dict[tuple[str, str], float] = field(default_factory=dict)  # by site and gauge
    last: dict[tuple[str, str], float] = field(default_factory=dict)
    left_unasked: dict[tuple[str, str], float] = field(default_factory=dict)  # the same, before any failed job is cancelled
    deaths: set[str] = field(default_factory=set)  # of nodes that nobody killed
    out_of_memory: set[str] = field(default_factory=set)  # nodes whose output says so
    skews: tuple[Skew, ...] = ()
    apis: dict[str, str] = field(default_factory=dict)  # each coordinator's host and port
    log_copies: dict[str, Path] = field(default_factory=dict)
    archives: dict[str, Path] = field(default_factory=dict)  # of the sites that have one
    stored_replies: dict[str, int] = field(default_factory=dict)  # the files of them that each coordinator has left
    open_ports: dict[str, set[int]] = field(default_factory=lambda: defaultdict(set))  # but for a site's metrics

    @property
    def all_orders(self) -> list[Order]:
        """What was said of a job before a restore gave it up had to be right too."""
        return self.given_up + self.orders

    def log_lines(self, site: str, copy: Path) -> Iterator[bytes]:
        """From the first line on, through the archive. A segment that is in both is read from the archive."""
        segments = {file.name: file for file in copy.glob("*.jsonl")}
        if site in self.archives:
            segments |= {file.stem: file for file in self.archives[site].glob("*.jsonl.gz")}
        for _, file in sorted(segments.items()):
            with (gzip.open if file.suffix == ".gz" else open)(file, "rb") as lines:
                yield from lines

    def true_time(self, site: str, logged: str) -> float:
        read = instant(logged)
        for skew in self.skews:
            if skew.site == site and skew.since <= read - skew.seconds <= skew.until:
                return read - skew.seconds
        return read

    def edition(self, site: str, version: str) -> int | None:
        return next((each.edition for each in self.publications if (each.site, each.version) == (site, version)), None)

    def sites_behind(self, order: Order) -> set[str]:
        """All that hold its datasets. It may do without only one that an operator had removed while it ran."""
        removed = {each.node for each in self.faults if each.kind == "removal" and order.met(each)}
        return sites_of(order.work, self.book) - (removed - set(order.result.get("versions", {})))

    def give_up_all_since(self, moment: float) -> list[Order]:
        """For a restore of a backup that began then. Returns the orders that take the place of those which had not ended."""
        later = [order for order in self.orders if not order.as_of(moment).ending]
        anew = [order.as_of(moment) for order in later]
        self.given_up += later
        self.orders[:] = [order for order in self.orders if order not in later] + anew
        return anew

    def earliest_start(self, order: Order) -> float:
        """An order that made a second job, because the backup lacked its first, began again at the restore."""
        if order.resumes:
            return self.earliest_start(order.resumes)
        if any(each.request_id == order.request_id and each.job_id not in (None, order.job_id) for each in self.given_up):
            return max(fault.struck for fault in self.faults if fault.disk == "backed-up")
        return order.placed

    def editions(self, order: Order) -> Editions:
        versions = order.result.get("versions", {})
        return tuple((site, self.edition(site, versions.get(site))) for site in sorted(self.sites_behind(order)))

    def save(self, file: Path) -> None:
        """One JSON object a line, in order of time."""
        events = [(fault.ordered, {"fault": asdict(fault)}) for fault in self.faults]
        events += [(each.ordered, {"publication": asdict(each)}) for each in self.publications]
        for order in self.orders + self.given_up:
            who = {"analyst": order.analyst, "request_id": order.request_id, "given_up": order in self.given_up}
            events += [(exchange.sent, who | vars(exchange)) for exchange in order.exchanges]
        file.write_text("".join(json.dumps(event) + "\n" for _, event in sorted(events, key=lambda pair: pair[0])))


def instant(text: str) -> float:
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()
