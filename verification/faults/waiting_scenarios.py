"""Outages that jobs outlast, by waiting or by being resumed."""

from ..harness.cluster import eventually
from .moves import OUTAGE_SECONDS, hold, sleep_until
from .record import Order
from .stage import ITERATIONS, Inconclusive, Stage
from .work import Carrier, Model

BURST_ITERATION = 240
LATE_ITERATION = 258
LONG_OUTAGE_SECONDS = 600
WAIT_SECONDS = 3600

# The first finds the waiting jobs suspended. The second finds them set aside, and the others failed.
LEADERS_DIE_AT_SECONDS = (30, 138)


def waits(stage: Stage) -> None:
    """A lender is dead for 150 s from iteration 258 of 300. Meanwhile another publishes, and two leaders die. Jobs wait, or are resumed."""
    _outlast(stage, OUTAGE_SECONDS)


def long_wait(stage: Stage) -> None:
    """The same for ten minutes."""
    _outlast(stage, LONG_OUTAGE_SECONDS)


def _outlast(stage: Stage, seconds: int) -> None:
    saboteur, analysts, site, publisher = stage.saboteur, stage.analysts, stage.book.size.lenders[0], stage.book.publishers[0]
    saboteur.keep_no_old_version(publisher)
    waiting = analysts.place(Carrier("loans", 31, ITERATIONS, 0.21), wait_for_sites=WAIT_SECONDS)
    failing = analysts.place(Carrier("loans", 41, ITERATIONS, 0.22))
    stage.await_round_trips([waiting], BURST_ITERATION)
    stage.burst()
    stage.await_round_trips([waiting], LATE_ITERATION)
    descents = [analysts.place(work, wait_for_sites=WAIT_SECONDS) for work in stage.descents("predict")[:2]]
    fault = saboteur.strike("kill", site)
    if waiting.ending or failing.ending:
        raise Inconclusive(f"a loop had ended before {site} was killed")
    saboteur.publish(publisher)
    latecomer = analysts.place(Carrier("loans", 51, 12, 0.23), wait_for_sites=WAIT_SECONDS)
    for moment in LEADERS_DIE_AT_SECONDS:
        sleep_until(fault.struck + moment)
        saboteur.lift(saboteur.strike("kill", saboteur.leader()))
    eventually(lambda: "the job waits for up to" in (analysts.look(waiting).get("waiting_for") or ""), 60, f"{waiting} to be set aside")
    hold(stage, fault, seconds)
    interrupted = [order for order in analysts.failed_for_a_site() if order.result["versions"] and _is_short(order)]
    resumed = [analysts.resume(order) for order in (failing, *interrupted[:8])]
    stage.await_end([waiting, latecomer, *descents, *resumed])


def _is_short(order: Order) -> bool:
    """And sure to complete."""
    return isinstance(order.work, Model) and order.work.loops != "step" or isinstance(order.work, Carrier) and order.work.iterations < ITERATIONS
