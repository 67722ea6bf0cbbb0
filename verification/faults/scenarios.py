"""The scenarios. Short jobs and descents arrive throughout each, and each publishes new data while jobs run."""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from random import Random
from typing import Callable

from . import machine_scenarios, operator_scenarios, waiting_scenarios
from .book import Book
from .draws import draw_rounds
from .moves import OUTAGE_SECONDS, hold, leader_first, lift_all, load_before_an_outage, outage, tempt_to_forget
from .stage import ITERATIONS, Inconclusive, Stage
from .watch import INTERMEDIATES
from .work import Chain, Joined, JoinedFit, Reweighted, Weighted, Wide

MIB = 2**20
PAUSE_SECONDS = 30
NEAR_MISS_SECONDS = 110
ROT_SECONDS = 10
SECONDS_TO_BE_SEEN = 0.5  # for every descent to be asked how far it has got
ANSWER_SECONDS = 3  # for a site to answer all the open steps
DEALER = "dealer-1"
PASSES_BEFORE_A_FAULT = 2
WITNESS_SECONDS = 3  # for its peers to hear that a coordinator has moved on since its backup


def site_paused(stage: Stage) -> None:
    """The largest lender is paused for 30 s."""
    carriers = stage.burst()
    stage.await_round_trips(carriers, 10)
    stage.saboteur.publish(stage.book.publishers[0])
    hold(stage, stage.saboteur.strike("pause", stage.book.size.lenders[0]), PAUSE_SECONDS)


def site_killed(stage: Stage) -> None:
    """The largest lender is killed at iteration 180, while it holds carried vectors."""
    carriers, site = stage.burst(), stage.book.size.lenders[0]
    stage.await_round_trips(carriers, 10)
    with ThreadPoolExecutor() as meanwhile:
        published = meanwhile.submit(stage.saboteur.publish, stage.book.publishers[0])
        stage.await_round_trips(carriers, 180)
        if stage.watch.gauges(site).get(INTERMEDIATES) == 0:
            raise Inconclusive(f"{site} holds no vector")
        hold(stage, stage.saboteur.strike("kill", site), 0)
        published.result()


def site_disks(stage: Stage) -> None:
    """A lender publishes and is killed, three times. It comes back on an old, an empty and a corrupt disk."""
    site = stage.book.publishers[0]
    stage.await_round_trips(stage.burst(), 10)
    stage.saboteur.back_up(site)
    for disk in ("old", "empty", "corrupt"):
        stage.await_round_trips(stage.carriers(2, ITERATIONS), 10)
        stage.saboteur.publish(site)
        hold(stage, stage.saboteur.strike("kill", site), 0, disk)
        stage.await_fresh_results()


def replaced(stage: Stage) -> None:
    """A lender publishes, and comes back without its disk and without its mark. Then so does the leader."""
    saboteur, site = stage.saboteur, stage.book.publishers[0]
    stage.await_round_trips(stage.burst(), 10)
    saboteur.publish(site)
    for node in (site, None):
        stage.await_round_trips(stage.carriers(2, ITERATIONS), 10)
        hold(stage, saboteur.strike("kill", node or saboteur.leader()), 0, "replaced")
        stage.await_fresh_results()


def site_rot(stage: Stage) -> None:
    """Cells change on the disks of two running lenders: at one by a little, and then at the other by a lot."""
    stage.await_round_trips(stage.burst(), 10)
    stage.saboteur.publish(stage.book.publishers[0])
    for site, byte_of_cell in ((stage.book.size.lenders[0], 5), (stage.book.size.lenders[2], 7)):
        stage.await_round_trips(stage.carriers(2, 60), 10)
        stage.saboteur.rot(site, byte_of_cell)
        stage.await_end(stage.carriers(1, 5))
        stage.saboteur.await_recovery()


def rot_then_death(stage: Stage) -> None:
    """Cells change on a lender's disk, and it is killed as soon as it has had time to read them. At three lenders."""
    stage.await_round_trips(stage.burst(), 10)
    stage.saboteur.publish(stage.book.publishers[0])
    for site in [lender for lender in stage.book.size.lenders if lender != stage.book.publishers[0]][:3]:
        carriers = stage.carriers(4, 60)
        stage.await_round_trips(carriers, 10)
        stage.saboteur.rot(site, 5)
        stage.await_further_round_trips(carriers[0], 2, ROT_SECONDS)
        hold(stage, stage.saboteur.strike("kill", site), 0)


def log_archive(stage: Stage) -> None:
    """A partner archives its log and is killed, three times. Its old disk holds half a segment that is long archived."""
    saboteur, site = stage.saboteur, stage.book.publishers[-1]
    saboteur.give_archive(site)
    hold(stage, saboteur.strike("kill", site), 0)
    stage.await_round_trips(stage.burst(), 10)
    saboteur.back_up(site)
    saboteur.publish(site)
    for disk in ("old", "empty", "corrupt"):
        stage.await_archived(site, 1)
        stage.await_round_trips([stage.analysts.place(stage.carrier_at(site))], 5)
        hold(stage, saboteur.strike("kill", site), 0, disk)
    stage.await_archived(site, 1)


def late_replies(stage: Stage) -> None:
    """A lender is paused while others restart, so it wakes to answer tries that have been given up. Four times."""
    saboteur, (slow, *others) = stage.saboteur, stage.book.size.lenders[:3]
    stage.await_round_trips(stage.burst(), 10)
    saboteur.publish(stage.book.publishers[0])
    for _ in range(3):
        stage.await_round_trips(stage.carriers(10, 40), 5)
        deaths = [saboteur.strike("kill", site) for site in others]
        # Time to answer the open step, so that the later tries need no pass and are answered one by one.
        time.sleep(1)
        pause = saboteur.strike("pause", slow)
        for death in deaths:
            saboteur.lift(death)
            saboteur.await_site(death.node)
        saboteur.stutter(pause)
        hold(stage, pause, 0)
    _answer_one_try_late(stage, slow, others[0])


def leader_lost(stage: Stage) -> None:
    """The leader is killed, the next is cut off for 30 s, and the next is paused for 30 s."""
    stage.await_round_trips(stage.burst(), 10)
    stage.saboteur.publish(stage.book.publishers[0])
    for kind, seconds in (("kill", 5), ("cut", PAUSE_SECONDS), ("pause", PAUSE_SECONDS)):
        stage.await_round_trips(stage.carriers(2, ITERATIONS), 10)
        fault = stage.saboteur.strike(kind, stage.saboteur.leader())
        stage.saboteur.leader()
        hold(stage, fault, seconds)


def resumed(stage: Stage) -> None:
    """Leaders are killed late in long jobs whose versions have been replaced. The second dies together with a lender."""
    saboteur, site = stage.saboteur, stage.book.publishers[0]
    carriers = stage.burst() + [stage.analysts.place(Chain(220))]
    stage.await_round_trips(carriers, 10)
    saboteur.publish(site)
    stage.await_round_trips(carriers, 170)
    hold(stage, saboteur.strike("kill", saboteur.leader()), 5)
    stage.await_end(carriers)
    carriers = stage.carriers(2, ITERATIONS)
    stage.await_round_trips(carriers, 10)
    saboteur.publish(site)
    stage.await_round_trips(carriers, 170)
    lift_all(stage, [(saboteur.strike("kill", node), "kept") for node in (saboteur.leader(), site)])


def mid_loop(stage: Stage) -> None:
    """Each kind of fault strikes between two iterations of a descent: at a lender, and then at the leader."""
    saboteur, lender = stage.saboteur, stage.book.size.lenders[0]
    stage.await_round_trips(stage.burst(), 10)
    for kind, node, seconds, disk in (
        ("kill", lender, 0, "kept"),
        ("kill", lender, 0, "empty"),
        ("pause", lender, 10, "kept"),
        ("cut", lender, PAUSE_SECONDS + 5, "kept"),
        ("kill", None, 5, "kept"),
        ("pause", None, 10, "kept"),
        ("cut", None, 10, "kept"),
    ):
        node = node or saboteur.leader()
        orders = stage.descents_under_way()
        # A cut takes longer than a few passes, and a leader that is struck shows no progress. So the loops are held up.
        delay = saboteur.strike("pause", lender) if kind == "cut" or node != lender else None
        if delay:
            time.sleep(SECONDS_TO_BE_SEEN)
        fault = saboteur.strike(kind, node)
        fault.aimed_at_loop = True
        if delay:
            fault.loops_held_since = delay.struck
            saboteur.lift(delay)
        if (kind, node) == ("pause", lender):
            saboteur.publish(stage.book.publishers[0])
        hold(stage, fault, seconds, disk)
        stage.await_end(orders)
    orders = stage.descents_under_way()
    saboteur.rot(lender, 5).aimed_at_loop = True
    stage.await_end(orders)
    saboteur.await_recovery()


def coordinator_disks(stage: Stage) -> None:
    """All coordinators are killed at once. Then one comes back on an empty, and on an old disk, as another dies."""
    saboteur = stage.saboteur
    stage.await_round_trips(stage.burst(), 10)
    saboteur.publish(stage.book.publishers[0])
    for node in stage.watch.coordinators:
        saboteur.back_up(node)
    stage.await_fresh_results()
    lift_all(stage, [(saboteur.strike("kill", node), "kept") for node in stage.watch.coordinators])
    for disk in ("empty", "old"):
        tempt_to_forget(stage, disk)
    # Having caught up, a node must also count again: the two that are left have to carry on by themselves.
    follower = next(node for node in stage.watch.coordinators if node != saboteur.leader())
    hold(stage, saboteur.strike("kill", follower), 0, "empty")
    fault = saboteur.strike("kill", next(node for node in leader_first(stage) if node != follower))
    stage.await_fresh_results()
    hold(stage, fault, 0)


def coordinator_restored(stage: Stage) -> None:
    """A coordinator's whole machine goes back to a backup, mark and all, as another dies. Then a disk is corrupted."""
    saboteur = stage.saboteur
    stage.await_round_trips(stage.burst(), 10)
    saboteur.publish(stage.book.publishers[0])
    for node in stage.watch.coordinators:
        saboteur.back_up(node)
    stage.await_fresh_results()
    time.sleep(WITNESS_SECONDS)
    tempt_to_forget(stage, "restored")
    stage.await_fresh_results()
    hold(stage, saboteur.strike("kill", saboteur.leader()), 0, "corrupt")


def blackout(stage: Stage) -> None:
    """The only coordinator is killed, and then paused for 30 s. Then every node is killed at once."""
    saboteur, (coordinator,) = stage.saboteur, stage.watch.coordinators
    stage.await_round_trips(stage.burst(), 10)
    saboteur.publish(stage.book.publishers[0])
    for kind, seconds in (("kill", 0), ("pause", PAUSE_SECONDS)):
        hold(stage, saboteur.strike(kind, coordinator), seconds)
        stage.await_round_trips(stage.carriers(2, 60), 10)
    lift_all(stage, [(saboteur.strike("kill", node), "kept") for node in (coordinator, *stage.book.size.sites)])


def long_chain(stage: Stage) -> None:
    """The largest lender is killed under a value whose recipe is past several checkpoints."""
    chain = stage.analysts.place(Chain(220))
    stage.await_round_trips(stage.burst(), 10)
    stage.saboteur.publish(stage.book.publishers[0])
    stage.await_round_trips([chain], 200)
    hold(stage, stage.saboteur.strike("kill", stage.book.size.lenders[0]), 0)


def joins(stage: Stage) -> None:
    """Masked joins are on. Each party to a build fails in turn, and then a lender and the partner publish."""
    saboteur, lender, partner = stage.saboteur, stage.book.size.lenders[0], stage.book.size.partners[0]
    stage.await_round_trips(stage.burst(), 10)
    for n, (kind, node) in enumerate((("kill", lender), ("kill", partner), ("cut", partner), ("kill", None))):
        order = stage.analysts.place(Joined("bureau", 31 + 5 * n))
        stage.await_masked_rows(order)
        time.sleep(0.3)
        hold(stage, saboteur.strike(kind, node or saboteur.leader()), 10 * (kind == "cut"))
        stage.await_end([order])
    for site in (stage.book.publishers[0], partner):
        running = stage.carriers(1, 60)
        stage.await_round_trips(running, 3)
        saboteur.publish(site)
        stage.await_end([stage.analysts.place(Joined("bureau", 31))])


def joined_fits(stage: Stage) -> None:
    """One joined logit outlasts the deaths of a lender and the dealer. The next outlasts those of the partner and the leader."""
    saboteur, lender = stage.saboteur, stage.book.publishers[0]
    saboteur.publish(lender)
    for first, nodes in ((1, (lender, DEALER)), (3, (stage.book.size.partners[0], None))):
        order = stage.analysts.place(JoinedFit("bureau", first))
        stage.await_masked_rows(order, "joined sum")
        for node in nodes:
            stage.await_further_round_trips(order, PASSES_BEFORE_A_FAULT, stage.book.size.patience)
            fault = saboteur.strike("kill", node or saboteur.leader())
            if order.ending:
                raise Inconclusive(f"{order} had ended before {fault.node} was killed")
            hold(stage, fault, 0)
        stage.await_end([order])


def workers_lost(stage: Stage) -> None:
    """The largest lender scans on Spark. Workers rot, hang and lose a disk; then the master and the gateway die."""
    saboteur, site = stage.saboteur, stage.book.size.lenders[0]
    stage.await_round_trips(stage.burst(), 10)
    saboteur.publish(stage.book.publishers[0])
    saboteur.rot(f"{site}-worker-1", 7)
    for kind, node, seconds, disk in (
        ("pause", f"{site}-worker-2", PAUSE_SECONDS, "kept"),
        ("kill", f"{site}-worker-3", 0, "empty"),
        ("kill", f"{site}-master", 0, "kept"),
        ("kill", site, 0, "empty"),
    ):
        stage.await_round_trips(stage.carriers(2, 60), 10)
        hold(stage, saboteur.strike(kind, node), seconds, disk)


def outages(stage: Stage) -> None:
    """A partner is cut off for 150 s, and then a lender. Each time the leader is killed at 60 s."""
    for site in (stage.book.publishers[-1], stage.book.publishers[1]):
        outage(stage, site)


def lender_outage(stage: Stage) -> None:
    """The second half of `outages`."""
    outage(stage, stage.book.publishers[1])


def near_miss(stage: Stage) -> None:
    """A lender is cut off for 110 s, and publishes meanwhile. That may cost its vectors, but no job."""
    site = stage.book.publishers[0]
    stage.await_round_trips(stage.burst(), 10)
    fault = stage.saboteur.strike("cut", site)
    stage.saboteur.publish(site)
    hold(stage, fault, NEAR_MISS_SECONDS)


def absences(stage: Stage) -> None:
    """A partner is dead for 150 s, and then a lender is paused for as long. The only coordinator stays up."""
    for kind, site in (("kill", stage.book.publishers[-1]), ("pause", stage.book.publishers[1])):
        load_before_an_outage(stage, site)
        hold(stage, stage.saboteur.strike(kind, site), OUTAGE_SECONDS)
        stage.await_fresh_results()


def memory(stage: Stage) -> None:
    """Each job of a burst carries a vector, far beyond the budget. Some are cancelled, and the leader is killed."""
    carriers, random = stage.carriers(_carriers_beyond_budget(stage.book), 60), Random(stage.seed)

    def cancel_some():
        running = [order for order in carriers[1:] if order.job_id and not order.ending]
        for order in random.sample(running, len(running) // 10):
            stage.analysts.cancel(order)

    stage.await_round_trips(carriers, 10)
    cancel_some()
    fault = stage.saboteur.strike("kill", stage.saboteur.leader())
    cancel_some()
    hold(stage, fault, 0)
    stage.saboteur.publish(stage.book.publishers[0])


def crowd(stage: Stage) -> None:
    """No fault, but every kind of work that takes memory at once, each many times what a site has room for."""
    shapes = [(500, None), (400, None), (500, 500), (300, 400), (1000, 50)] * 6
    wide = [stage.analysts.place(Wide(*shape, round(0.3 + n / 100, 2))) for n, shape in enumerate(shapes)]
    wide += [stage.analysts.place(Weighted(round(0.3 + n / 100, 2))) for n in range(60)]
    stage.await_round_trips(stage.burst() + stage.carriers(_carriers_beyond_budget(stage.book), 20), 10)
    stage.saboteur.publish(stage.book.publishers[0])
    stage.await_end(wide)


def random_faults(stage: Stage) -> None:
    """Rounds of up to five faults at once, drawn from the seed."""
    saboteur, rounds = stage.saboteur, draw_rounds(stage.book, stage.fault_seed, stage.random_faults)
    stage.await_round_trips(stage.burst(), 10)
    aged = {harm.target for each in rounds for harm in each.harms if harm.disk == "old"}
    for node in (*filter(aged.__contains__, stage.book.size.sites), *stage.watch.coordinators):
        saboteur.back_up(node)
    for each in rounds:
        stage.await_round_trips(stage.carriers(4, 40), 3)
        if each.publisher:
            saboteur.publish(each.publisher)
        ranked, faults = dict(enumerate(leader_first(stage))), []
        for harm in each.harms:
            faults.append((saboteur.strike(harm.kind, ranked.get(harm.target, harm.target)), harm.disk))
            time.sleep(harm.seconds_to_next)
        time.sleep(each.seconds)
        lift_all(stage, faults)
        stage.await_fresh_results()


def _answer_one_try_late(stage: Stage, slow: str, other: str) -> None:
    """Leaves nothing to chance. The reply to try 1 comes while try 2 is open, and that to try 2 only long afterwards."""
    saboteur = stage.saboteur
    orders = [stage.analysts.place(Reweighted(40, round(0.3 + n / 100, 2))) for n in range(10)]
    stage.await_round_trips(orders, 5)
    pause, death = saboteur.strike("pause", slow), saboteur.strike("kill", other)
    cut = saboteur.strike("cut", slow)
    saboteur.let_run(pause, ANSWER_SECONDS)
    saboteur.lift(death)
    saboteur.await_site(other)
    saboteur.lift(cut)
    time.sleep(2 * ANSWER_SECONDS)
    hold(stage, pause, 0)


def _carriers_beyond_budget(book: Book) -> int:
    return max(book.size.burst, 100)


def _usual_budget(_: Book) -> int:
    return 64 * MIB


def _tight_budget(book: Book) -> int:
    """On the stand-in, 200 vectors are 12 times the largest lender's 64 MiB. This keeps that ratio, to a whole MiB."""
    vectors = 8 * len(book.part("loans", book.size.lenders[0], 0)) * _carriers_beyond_budget(book)
    return max(1, vectors // (12 * MIB)) * MIB


@dataclass(frozen=True)
class Scenario:
    play: Callable[[Stage], None]
    coordinators: int = 3
    budget: Callable[[Book], int] = _usual_budget
    workers: int = 0
    masked_joins: bool = False
    dealers: int = 0
    separate_clocks: bool = False


# The longest come first, so that clusters that run side by side end together.
SCENARIOS = {
    "long-wait": Scenario(waiting_scenarios.long_wait),
    "random": Scenario(random_faults),
    "outages": Scenario(outages),
    "waits": Scenario(waiting_scenarios.waits),
    "mid-loop": Scenario(mid_loop),
    "absences": Scenario(absences, coordinators=1),
    "coordinator-disks": Scenario(coordinator_disks),
    "workers-lost": Scenario(workers_lost, coordinators=1, workers=3),
    "link-down": Scenario(machine_scenarios.link_down, coordinators=1, masked_joins=True),
    "stalled-site": Scenario(machine_scenarios.stalled_site, coordinators=1),
    "lossy-links": Scenario(machine_scenarios.lossy_links),
    "leader-without-sites": Scenario(machine_scenarios.leader_without_sites),
    "read-errors": Scenario(machine_scenarios.read_errors),
    "clocks-in-an-outage": Scenario(machine_scenarios.clocks_in_an_outage, separate_clocks=True),
    "clock-jumps": Scenario(machine_scenarios.clock_jumps, separate_clocks=True),
    "stalled-coordinators": Scenario(machine_scenarios.stalled_coordinators),
    "vanished-logs": Scenario(machine_scenarios.vanished_logs),
    "leader-lost": Scenario(leader_lost),
    "resumed": Scenario(resumed),
    "joins": Scenario(joins, masked_joins=True),
    "joined-fits": Scenario(joined_fits, coordinators=1, masked_joins=True, dealers=1),
    "coordinator-restored": Scenario(coordinator_restored),
    "near-miss": Scenario(near_miss, coordinators=1),
    "blackout": Scenario(blackout, coordinators=1),
    "site-disks": Scenario(site_disks, coordinators=1),
    "replaced": Scenario(replaced),
    "restore": Scenario(operator_scenarios.restore),
    "site-list": Scenario(operator_scenarios.site_list, coordinators=1),
    "put-back": Scenario(operator_scenarios.put_back, coordinators=1),
    "log-archive": Scenario(log_archive, coordinators=1),
    "site-rot": Scenario(site_rot, coordinators=1),
    "rot-then-death": Scenario(rot_then_death, coordinators=1),
    "crowd": Scenario(crowd, coordinators=1),
    "long-chain": Scenario(long_chain, coordinators=1),
    "late-replies": Scenario(late_replies, coordinators=1),
    "vanished-logs-alone": Scenario(machine_scenarios.vanished_logs, coordinators=1),
    "site-paused": Scenario(site_paused, coordinators=1),
    "site-killed": Scenario(site_killed, coordinators=1),
    "memory": Scenario(memory, budget=_tight_budget),
}
PARTS = {"lender-outage": Scenario(lender_outage)}
