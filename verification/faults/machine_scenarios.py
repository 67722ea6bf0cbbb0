"""Scenarios in which a node runs on while its machine fails it: its clock, its disk, its files or one of its links."""

from .moves import (
    OUTAGE_SECONDS,
    hold,
    leader_first,
    lift_all,
    load_before_an_outage,
    outage,
    tempt_to_forget,
)
from .stage import Stage
from .work import Joined

PAST_RETENTION_SECONDS = 31 * 24 * 3600
BEHIND_SECONDS = -50 * 60  # a new cluster's certificates have been valid for only an hour
SHORT_STALL_SECONDS = 15
SHORT_BREAK_SECONDS = 10
BLOCKED_PRODUCTS = 24
LARGEST_PACKET = 1400
ONE_WAY_SECONDS = 30


def clock_jumps(stage: Stage) -> None:
    """The clocks of the leader and of a lender jump a month ahead, and then 50 minutes back. Each leader is killed."""
    saboteur, site = stage.saboteur, stage.book.publishers[0]
    stage.await_round_trips(stage.burst(), 10)
    for seconds in (PAST_RETENTION_SECONDS, BEHIND_SECONDS):
        carriers = stage.carriers(2, 60)
        stage.await_round_trips(carriers, 5)
        jumps = [saboteur.move_clock(node, seconds) for node in (saboteur.leader(), site)]
        saboteur.publish(site)
        stage.await_end(carriers)
        # The next leader takes its term from a wrong clock, and the one after it from a clock that is right again.
        jumps += [saboteur.move_clock(node, seconds) for node in stage.watch.coordinators if node != jumps[0].node]
        _replace_the_leader(stage)
        lift_all(stage, [(jump, "kept") for jump in jumps])
        _replace_the_leader(stage)


def clocks_in_an_outage(stage: Stage) -> None:
    """A lender is cut off for 150 s. The leader, whose clock is a month ahead of the others', is killed at 60 s."""
    jump = stage.saboteur.move_clock(stage.saboteur.leader(), PAST_RETENTION_SECONDS)
    outage(stage, stage.book.publishers[1])
    hold(stage, jump, 0)


def stalled_site(stage: Stage) -> None:
    """A lender's disks stop answering for 15 s, and then for 150 s."""
    site = stage.book.publishers[1]
    load_before_an_outage(stage, site)
    for seconds in (SHORT_STALL_SECONDS, OUTAGE_SECONDS):
        hold(stage, stage.saboteur.strike("stall", site), seconds)
        stage.await_fresh_results()


def stalled_coordinators(stage: Stage) -> None:
    """The leader's disk stops answering until another leads. Then both followers' disks do, for 15 s."""
    saboteur = stage.saboteur
    stage.await_round_trips(stage.burst(), 10)
    saboteur.publish(stage.book.publishers[0])
    stall = saboteur.strike("stall", saboteur.leader())
    saboteur.leader()
    stage.await_fresh_results()
    hold(stage, stall, 0)
    first, second = [saboteur.strike("stall", node) for node in leader_first(stage)[1:]]
    hold(stage, second, SHORT_STALL_SECONDS)
    stage.await_fresh_results()
    hold(stage, first, 0)


def vanished_logs(stage: Stage) -> None:
    """A running lender loses its output and copies of its boundary log, and the leader its output and its Raft log."""
    saboteur, site = stage.saboteur, stage.book.publishers[0]
    stage.await_round_trips(stage.burst(), 10)
    saboteur.publish(site)
    for node, logs in (
        (site, ("output", "boundary log", "second copy", "newest segments")),
        (saboteur.leader(), ("output", "Raft log")),
    ):
        for log in logs:
            saboteur.delete(node, log)
            stage.await_end(stage.carriers(1, 5))
        hold(stage, saboteur.strike("kill", node), 0)
    if len(stage.watch.coordinators) > 1:
        tempt_to_forget(stage, "logless")


def link_down(stage: Stage) -> None:
    """The link from a lender to a partner is down for 10 s, and then for 150 s. The coordinator hears both."""
    saboteur, lender, partner = stage.saboteur, stage.book.size.lenders[0], stage.book.size.partners[0]
    saboteur.give_relay(lender, partner)
    hold(stage, saboteur.strike("kill", lender), 0)
    stage.await_round_trips(stage.burst(), 10)
    saboteur.publish(stage.book.publishers[0])
    for seconds, columns in ((SHORT_BREAK_SECONDS, range(31, 33)), (OUTAGE_SECONDS, range(41, 41 + BLOCKED_PRODUCTS))):
        fault = saboteur.break_link(lender, partner)
        orders = [stage.analysts.place(Joined("bureau", column)) for column in columns]
        orders.append(stage.analysts.place(Joined("telco", columns[0])))
        hold(stage, fault, seconds)
        stage.await_end([*orders, stage.analysts.place(Joined("bureau", columns[0]))])


def leader_without_sites(stage: Stage) -> None:
    """The leader hears no site for 150 s. The other coordinators and the analysts still reach it."""
    _restart_behind_lossy_links(stage, stage.book.size.sites)
    stage.await_round_trips(stage.burst(), 10)
    stage.saboteur.publish(stage.book.publishers[0])
    fault = stage.saboteur.lose_packets(stage.saboteur.leader(), up=0, down=0)
    stage.saboteur.leader()
    stage.await_fresh_results()
    hold(stage, fault, OUTAGE_SECONDS)


def lossy_links(stage: Stage) -> None:
    """A lender's links drop large packets for 150 s, and then lose each direction in turn for 30 s."""
    saboteur, site = stage.saboteur, stage.book.publishers[1]
    _restart_behind_lossy_links(stage, (site,))
    load_before_an_outage(stage, site)
    hold(stage, saboteur.lose_packets(site, up=LARGEST_PACKET, down=LARGEST_PACKET), OUTAGE_SECONDS)
    for direction in ("up", "down"):
        carriers = stage.carriers(2, 60)
        stage.await_round_trips(carriers, 5)
        hold(stage, saboteur.lose_packets(site, **{direction: 0}), ONE_WAY_SECONDS)
        stage.await_end(carriers)


def read_errors(stage: Stage) -> None:
    """Reads of the state disk fail for 15 s: at a lender, at a follower, and at the leader."""
    saboteur, site = stage.saboteur, stage.book.publishers[0]
    stage.await_round_trips(stage.burst(), 10)
    saboteur.publish(site)
    leader, follower, _ = leader_first(stage)
    for node in (site, follower, leader):
        stage.await_round_trips(stage.carriers(2, 60), 5)
        hold(stage, saboteur.strike("unreadable", node), SHORT_STALL_SECONDS)
        stage.await_fresh_results()


def _restart_behind_lossy_links(stage: Stage, sites: tuple[str, ...]) -> None:
    for site in sites:
        stage.saboteur.give_lossy_links(site)
    lift_all(stage, [(stage.saboteur.strike("kill", site), "kept") for site in sites])


def _replace_the_leader(stage: Stage) -> None:
    stage.await_round_trips(stage.carriers(2, 60), 5)
    hold(stage, stage.saboteur.strike("kill", stage.saboteur.leader()), 0)
    stage.await_fresh_results()
