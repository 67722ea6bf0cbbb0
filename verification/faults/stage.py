"""What a scenario has to work with: the load, the saboteur, and ways to wait for the right moment."""

import itertools
import time
from dataclasses import dataclass
from random import Random
from typing import Iterator

from ..benchmarks.burst.cohorts import PERCENTILE_COLUMNS
from ..benchmarks.burst.jobs import Logistic
from ..benchmarks.burst.mixes import mix
from ..harness.api import ENDED
from .analysts import Analysts
from .book import PARTNER_DATASETS, Book
from .modellers import Chaotic, Folded, Poisson
from .operations import Operator
from .record import Order
from .saboteur import Saboteur
from .watch import Watch
from .work import Carrier, Joined, ManySums, Model, Probe, Products, Work

ITERATIONS = 300
DESCENTS = 4
PROBED_ROWS = 25
SUMMING_JOBS = 8


class Inconclusive(Exception):
    """The scenario did not reach the situation that it is there to test."""


@dataclass(frozen=True)
class Stage:
    book: Book
    analysts: Analysts
    saboteur: Saboteur
    operator: Operator
    watch: Watch
    seed: int
    random_faults: int
    fault_seed: int = 0
    masked_joins: bool = False

    def start_arrivals(self) -> None:
        self.analysts.keep_coming(self._short_jobs(Random(self.seed)), self.book.size.arrivals_per_second)
        self.analysts.one_after_another(itertools.cycle(self.descents("predict")))
        for work in (Folded(), Chaotic(), Poisson()):
            self.analysts.one_after_another(itertools.repeat(work))

    def burst(self) -> list[Order]:
        """The benchmark's burst, two stepped descents, and a few jobs that carry a vector, which it returns."""
        for arrival in mix("burst", self.seed, self.book.size.burst, ITERATIONS):
            self.analysts.place(Model(arrival.job))
        for work in self.descents("step")[:2]:
            self.analysts.place(work)
        return self.carriers(self.book.size.burst // 20 + 2, ITERATIONS)

    def descents(self, loops: str) -> list[Model]:
        """The first few logistic jobs of the burst."""
        jobs = [arrival.job for arrival in mix("burst", self.seed, self.book.size.burst, ITERATIONS)]
        return [Model(job, loops) for job in jobs if isinstance(job, Logistic)][:DESCENTS]

    def descents_under_way(self) -> list[Order]:
        """Places descents, and returns them as soon as one is seen to iterate."""
        orders = [self.analysts.place(work) for work in self.descents("predict")]
        deadline = time.monotonic() + self.book.size.patience
        while not any(view.reply["stats"]["round_trips"] > 1 for order in orders for view in order.views[-1:]):
            if all(order.ending for order in orders) or time.monotonic() > deadline:
                raise Inconclusive(f"{orders[0]} and the others were never seen to iterate")
            time.sleep(0.01)
        return orders

    def carriers(self, count: int, iterations: int) -> list[Order]:
        """No two alike, so that no two can share a vector."""
        works = [Carrier("loans", 1 + n, iterations, round(0.3 + n / 1000, 3)) for n in range(count)]
        return [self.analysts.place(work) for work in works]

    def carrier_at(self, site: str) -> Carrier:
        return Carrier(self._dataset_at(site), 1, ITERATIONS, 0.25)

    def await_archived(self, site: str, segments: int) -> None:
        """Fills the site's log until so many more of its segments are in the archive."""
        deadline = time.monotonic() + self.book.size.patience
        goal = self.watch.archived_segments(site) + segments
        while self.watch.archived_segments(site) < goal:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{site} did not archive {goal} segments")
            works = [ManySums(self._dataset_at(site), round(0.3 + n / 100, 2)) for n in range(SUMMING_JOBS)]
            self.await_end([self.analysts.place(work) for work in works])

    def await_round_trips(self, orders: list[Order], trips: int) -> None:
        """Until the first of these jobs has come that far in its present attempt."""
        deadline = time.monotonic() + self.book.size.patience
        while (job := self.analysts.look(orders[0])).get("state") not in ENDED:
            if job.get("stats", {}).get("round_trips", 0) >= trips:
                return
            if "error" in job or time.monotonic() > deadline:
                raise TimeoutError(f"{orders[0]} never made {trips} round trips: {job.get('error') or job}")
            time.sleep(0.1)
        raise Inconclusive(f"{orders[0]} was {job['state']} too early: {job.get('error', '')}")

    def await_further_round_trips(self, order: Order, trips: int, at_most_seconds: float) -> None:
        def made() -> int:
            return self.analysts.look(order).get("stats", {}).get("round_trips", 0)

        deadline, goal = time.monotonic() + at_most_seconds, made() + trips
        while made() < goal and time.monotonic() < deadline:
            time.sleep(0.02)

    def await_fresh_results(self) -> None:
        """Until the cluster has accepted and completed something new, at every site."""
        self.await_end([self.analysts.place(Products(("loans", *self._partner_datasets()), 1))])

    def await_end(self, orders: list[Order]) -> None:
        deadline = time.monotonic() + self.book.size.patience
        for order in orders:
            while not order.ending:
                if time.monotonic() > deadline or any(exchange.status == 404 for exchange in order.exchanges):
                    raise TimeoutError(f"{order} did not end")
                time.sleep(0.1)

    def await_masked_rows(self, order: Order, what: str = "masked product") -> None:
        """Until the product that this job needs is being built, or else its joined sum."""
        deadline = time.monotonic() + self.book.size.patience
        while what not in ((job := self.analysts.look(order)).get("waiting_for") or ""):
            if job.get("state") in ENDED or time.monotonic() > deadline:
                raise Inconclusive(f"{order} was never seen to wait for a {what}: {job.get('error', '')}")
            time.sleep(0.05)

    def _dataset_at(self, site: str) -> str:
        return next(name for name in ("loans", *PARTNER_DATASETS) if site in self.book.holders(name))

    def _partner_datasets(self) -> list[str]:
        return [name for name in PARTNER_DATASETS if self.book.holders(name)]

    def _short_jobs(self, random: Random) -> Iterator[Work]:
        """A third need only the lenders, and a third only the first partner."""
        first_partner = self._dataset_at(self.book.size.partners[0])
        smallest = len(self.book.part("loans", self.book.size.lenders[-1], 0))
        for disguise in itertools.cycle(["filter", "factor", "weight"]):
            column, rate = random.choice([1, 11, 21]), random.choice([0.4, 0.7])
            for dataset in ("loans", first_partner):
                yield Carrier(dataset, column, 12, rate)
            yield Products(("loans", random.choice(self._partner_datasets())), column)
            for dataset in ("loans", first_partner):
                yield Products((dataset,), column)
            if self.masked_joins:
                yield Joined(first_partner, column)
            yield Probe(random.choice(PERCENTILE_COLUMNS), round(PROBED_ROWS / smallest, 6), disguise)
