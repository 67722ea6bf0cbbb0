"""The steps that several scenarios share."""

import time

from .record import Fault
from .stage import Stage

OUTAGE_SECONDS = 150
LEADER_CHANGE_SECONDS = 60
MINORITY_SECONDS = 20


def load_before_an_outage(stage: Stage, site: str) -> None:
    stage.await_round_trips(stage.burst(), 10)
    stage.saboteur.publish(site)
    # Something must be under way at the site itself, so that it has vectors to give up.
    stage.await_round_trips([stage.analysts.place(stage.carrier_at(site))], 5)


def outage(stage: Stage, site: str) -> None:
    load_before_an_outage(stage, site)
    fault = stage.saboteur.strike("cut", site)
    sleep_until(fault.struck + LEADER_CHANGE_SECONDS)
    stage.saboteur.lift(stage.saboteur.strike("kill", stage.saboteur.leader()))
    hold(stage, fault, OUTAGE_SECONDS)
    stage.await_fresh_results()


def tempt_to_forget(stage: Stage, disk: str) -> None:
    """Two coordinators alone know some results. One loses them and the other dies: the rest must not go on without."""
    saboteur = stage.saboteur
    leader, forgetful, lagging = leader_first(stage)
    lag = saboteur.strike("cut", lagging)
    stage.await_fresh_results()
    loss, death = saboteur.strike("kill", forgetful), saboteur.strike("kill", leader)
    saboteur.lift(loss, disk)
    saboteur.lift(lag)
    hold(stage, death, MINORITY_SECONDS)


def leader_first(stage: Stage) -> list[str]:
    leader = stage.saboteur.leader()
    return sorted(stage.watch.coordinators, key=lambda node: node != leader)


def hold(stage: Stage, fault: Fault, seconds: float, disk: str = "kept") -> None:
    sleep_until(fault.struck + seconds)
    lift_all(stage, [(fault, disk)])


def lift_all(stage: Stage, faults: list[tuple[Fault, str]]) -> None:
    for fault, disk in faults:
        stage.saboteur.lift(fault, disk)
    stage.saboteur.await_recovery()


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
