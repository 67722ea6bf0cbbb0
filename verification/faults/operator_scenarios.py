"""Scenarios in which an operator makes a mistake, with one coordinator."""

import time

from .moves import hold
from .stage import Stage

MISTAKE_SECONDS = 20


def put_back(stage: Stage) -> None:
    """A lender publishes, and comes back on an old mark disk. The coordinator runs on old disks for 20 s, and then on its own."""
    saboteur, (coordinator,), site = stage.saboteur, stage.watch.coordinators, stage.book.publishers[0]
    stage.await_round_trips(stage.burst(), 10)
    for node in (site, coordinator):
        saboteur.back_up(node)
    saboteur.publish(site)
    hold(stage, saboteur.strike("kill", site), 0, "old-mark")
    stage.await_fresh_results()
    saboteur.lift(saboteur.strike("kill", coordinator), "swapped")
    time.sleep(MISTAKE_SECONDS)
    hold(stage, saboteur.strike("kill", coordinator), 0, "swapped")
