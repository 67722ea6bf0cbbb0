"""Scenarios in which an operator puts back disks, restores a backup or changes the list of sites."""

import time

from .moves import hold, leader_first
from .stage import ITERATIONS, Stage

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


def restore(stage: Stage) -> None:
    """A backup is tried at a coordinator that is cut off, or else at the leader. Jobs go on, and then all three are restored."""
    saboteur = stage.saboteur
    stage.await_round_trips(stage.burst(), 10)
    lag = saboteur.strike("cut", leader_first(stage)[-1])
    stage.await_fresh_results()
    began = stage.operator.back_up(lag.node, otherwise=saboteur.leader())
    hold(stage, lag, 0)
    saboteur.publish(stage.book.publishers[0])
    stage.await_fresh_results()
    stage.operator.restore(began)


def site_list(stage: Stage) -> None:
    """A lender is missing from `sites` for 20 s. Then an operator removes it, and 20 s later lists it again."""
    operator, site = stage.operator, stage.book.size.lenders[-2]
    stage.await_round_trips(stage.burst(), 10)
    stage.saboteur.publish(stage.book.publishers[0])
    for removed in (False, True):
        stage.await_round_trips(stage.carriers(2, ITERATIONS), 10)
        operator.unlist(site)
        if removed:
            operator.remove(site)
        time.sleep(MISTAKE_SECONDS)
        operator.list_all()
        stage.await_fresh_results()
