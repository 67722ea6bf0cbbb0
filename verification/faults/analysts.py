"""The clients. Each follows its job to the end, and others ask again about jobs that were acknowledged earlier."""

import http.client
import json
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random
from typing import Callable, Iterator

from ..harness.api import ENDED, Api
from ..harness.cluster import ANALYSTS, Cluster
from .record import ANOTHER_SCRIPT, Exchange, Order, Record
from .work import Work, forced_plan

POLL_SECONDS = 10
CLOSE_POLL_SECONDS = 0.1
SECONDS_BETWEEN_TURNS = 1
REVISITORS = 4
REVISIT_GAP_SECONDS = 0.4
RECENT_ORDERS = 30


class _GivenUp(Exception):
    """A restore has given up the order, so nothing more is sent about it."""


class _RecordingApi(Api):
    """Writes down every request, even one that is redirected or never answered."""

    def __init__(self, order: Order, record: Record, *connection):
        super().__init__(*connection)
        self._order, self._record = order, record

    def _send(self, method, path, payload):
        if self._order in self._record.given_up:
            raise _GivenUp
        sent, status, reply = time.time(), None, None
        try:
            response, text = super()._send(method, path, payload)
            status, reply = response.status, json.loads(text) if text else {}
            return response, text
        except json.JSONDecodeError as error:
            raise http.client.HTTPException(error)
        finally:
            request = json.loads(payload) if payload else None
            exchange = Exchange(self._address, method, path, request, sent, time.time(), status, reply)
            self._order.exchanges.append(exchange)


class Analysts:
    def __init__(self, cluster: Cluster, record: Record, seed: int):
        self._cluster, self._record = cluster, record
        self._description = cluster.description
        self._random = Random(seed)
        self._lock = threading.Lock()
        self._followers: list[threading.Thread] = []
        self._background: list[threading.Thread] = []
        self._closing, self._abandoned = threading.Event(), threading.Event()

    def place(self, work: Work, twice=False, wait_for_sites: int | None = None) -> Order:
        """With `twice`, two connections send the same request_id at once."""
        with self._lock:
            order = Order(work, len(self._record.orders) % ANALYSTS + 1, uuid.uuid4().hex, wait_for_sites=wait_for_sites)
            self._record.orders.append(order)
            self._followers += [_spawn(self._follow, order) for _ in range(1 + twice)]
        return order

    def resume(self, failed: Order) -> Order:
        """Over two connections at once, which must get the same job."""
        with self._lock:
            order = Order(failed.work, failed.analyst, f"resume {failed.job_id}", resumes=failed)
            self._record.orders.append(order)
            self._followers += [_spawn(self._follow, order) for _ in range(2)]
        return order

    def keep_coming(self, works: Iterator[Work], per_second: float) -> None:
        """Jobs arrive until `finish`, whether or not the earlier ones have ended."""

        def arrive():
            while not self._closing.wait(1 / per_second):
                self.place(next(works), twice=self._random.random() < 0.25)

        def revisit():
            while not self._closing.wait(REVISIT_GAP_SECONDS):
                accepted = [order for order in self._record.orders if order.job_id]
                if accepted:
                    self._revisit(self._random.choice(self._random.choice([accepted, accepted[-RECENT_ORDERS:]])))

        self._background += [_spawn(arrive), *(_spawn(revisit) for _ in range(REVISITORS))]

    def one_after_another(self, works: Iterator[Work]) -> None:
        """Until `finish`, keeps one of these jobs running."""

        def take_turns():
            while not self._closing.wait(SECONDS_BETWEEN_TURNS):
                order = self.place(next(works))
                while not order.ending and not self._closing.wait(CLOSE_POLL_SECONDS):
                    if order in self._record.given_up:
                        break

        self._background.append(_spawn(take_turns))

    def give_up_all_since(self, moment: float) -> None:
        """To be called while no coordinator runs. Later jobs are submitted again, and those that ended later are followed again."""
        with self._lock:
            self._followers += [_spawn(self._follow, order) for order in self._record.give_up_all_since(moment)]

    def in_flight(self) -> list[Order]:
        return [order for order in self._record.orders if order.job_id and not order.ending]

    def failed_for_a_site(self) -> list[Order]:
        return [order for order in self._record.orders if order.code == "SITE_UNREACHABLE"]

    def look(self, order: Order) -> dict:
        """The job as it stands, or nothing if it cannot be seen."""
        with self._connect(order) as api:
            return api.request("GET", f"/v1/jobs/{order.job_id}").body if order.job_id else {}

    def cancel(self, order: Order) -> None:
        with self._connect(order) as api:
            api.request("DELETE", f"/v1/jobs/{order.job_id}")

    def finish(self, patience: float) -> None:
        """Waits for every job, then asks about each once more, and lists each analyst's jobs."""
        self._closing.set()
        deadline = time.monotonic() + patience
        for threads in (self._background, self._followers):
            for thread in threads:
                thread.join(max(0, deadline - time.monotonic()))
        self.abandon()
        with ThreadPoolExecutor(8) as clients:
            list(clients.map(self._list, {order.analyst for order in self._record.orders}))
            list(clients.map(self._revisit, [order for order in self._record.orders if order.job_id]))

    def forgo_resuming(self) -> None:
        """Cancels the jobs that could still be resumed. That frees their replies and versions, and must not change their ends."""
        resumed = {order.resumes.job_id for order in self._record.orders if order.resumes}
        with ThreadPoolExecutor(8) as clients:
            list(clients.map(self.cancel, [order for order in self.failed_for_a_site() if order.job_id not in resumed]))
            list(clients.map(self._revisit, self.failed_for_a_site()))

    def abandon(self) -> None:
        self._closing.set()
        self._abandoned.set()

    def _follow(self, order: Order) -> None:
        """Some descents are watched closely, so that the record shows how far they had got when a fault came."""
        with self._connect(order) as api, suppress(_GivenUp):
            while not self._abandoned.is_set():
                with suppress(TimeoutError):
                    if order.job_id or self._submit(api, order):
                        if not self._read(api, order, "" if order.is_watched_closely else f"?wait={POLL_SECONDS}"):
                            time.sleep(CLOSE_POLL_SECONDS * order.is_watched_closely)
                            continue
                    return

    def _revisit(self, order: Order) -> None:
        with self._connect(order) as api, suppress(TimeoutError, _GivenUp):
            self._read(api, order, "")
            self._submit(api, order)
            api.submit(ANOTHER_SCRIPT, {}, request_id=order.request_id)

    def _submit(self, api: Api, order: Order) -> bool:
        if order.resumes:
            return api.request("POST", f"/v1/jobs/{order.resumes.job_id}/resume").status == 202
        options = forced_plan(order.work) | ({"wait_for_sites": order.wait_for_sites} if order.wait_for_sites else {})
        return api.submit(*order.work.submission(), request_id=order.request_id, **options).status == 202

    def _read(self, api: Api, order: Order, query: str) -> bool:
        """Whether there is nothing more to wait for."""
        reply = api.request("GET", f"/v1/jobs/{order.job_id}{query}")
        for name in reply.body.get("outputs") or []:
            api.request("GET", f"/v1/jobs/{order.job_id}/outputs/{name}")
        return reply.status != 200 or reply.body["state"] in ENDED

    def _list(self, analyst: int) -> None:
        with self._cluster.analyst(analyst) as api:
            self._record.listings[analyst] = api.request("GET", "/v1/jobs?limit=10000").body["jobs"]

    def _connect(self, order: Order) -> Api:
        """Starts at any coordinator, so that deposed and lagging ones are asked too."""
        addresses = self._random.sample(self._description["api"], len(self._description["api"]))
        token = self._description["tokens"][f"analyst-{order.analyst:03d}"]
        return _RecordingApi(order, self._record, addresses, self._cluster.trust, token)


def _spawn(task: Callable, *args) -> threading.Thread:
    thread = threading.Thread(target=task, args=args, daemon=True)
    thread.start()
    return thread
