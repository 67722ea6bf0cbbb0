"""Promises 1 and 2: an answer is NumPy's, on the one version of each site's data that the job reports."""

import math

import numpy as np

from ...harness.error import TOLERANCE, relative_error, worst_error
from ..answers import answers
from ..modellers import Folded
from ..record import Order, Record
from ..work import Model
from .findings import Findings

CLEARLY_DIFFERENT = 1e-6


def check(record: Record, findings: Findings) -> None:
    completed = [order for order in record.all_orders if order.completed and _pinned_well(record, order, findings)]
    expected = answers(record.book, {(order.work, record.editions(order)) for order in completed})
    errors = {order: worst_error(_outputs(order), expected[order.work, record.editions(order)]) for order in completed}
    for order, error in errors.items():
        if not error <= TOLERANCE:
            findings.violate("right-answer", f"{order} is off by {error:.1e} on the versions that it reports")
    mixes = len({record.editions(order) for order in completed})
    findings.figures.append(
        f"{len(errors)} answers on {mixes} sets of versions; the worst is off by {max(errors.values(), default=0):.1e}"
    )
    _check_that_a_mix_would_show(record, completed, findings)
    _check_folds(record, [order for order in completed if isinstance(order.work, Folded)], findings)


def _check_folds(record: Record, orders: list[Order], findings: Findings) -> None:
    """A row has one fold for ever. So a fold's size changes only with the sites, and its sums only with the versions."""
    first_on = {}
    for order in orders:
        for output, alike in (("size", frozenset(record.sites_behind(order))), ("parts", record.editions(order))):
            earlier = first_on.setdefault(alike, order)
            if not relative_error(*(_outputs(each).get(output, np.nan) for each in (order, earlier))) <= 2 * TOLERANCE:
                findings.violate("same-folds", f"{order} and {earlier} disagree on the {output} of a fold")
    findings.figures.append(f"{len(orders)} jobs on {len(first_on)} sets of versions compared their folds")


def _pinned_well(record: Record, order: Order, findings: Findings) -> bool:
    """Each version must have been the site's current one at some time while the job ran."""
    start = record.earliest_start(order)
    for site, edition in record.editions(order):
        version = order.result["versions"].get(site)
        if edition is None:
            findings.violate("pinned-version", f"{order} reports {version}, which {site} never published")
            return False
        history = [each for each in record.publications if each.site == site]
        replaced = [each.served for each in history[1:]] + [math.inf]
        if not any(
            each.version == version and each.ordered <= order.ending.received and start <= until
            for each, until in zip(history, replaced)
        ):
            findings.violate("pinned-version", f"{order} used {version}, which was not current at {site}")
    return True


def _check_that_a_mix_would_show(record: Record, completed: list[Order], findings: Findings) -> None:
    """Takes jobs that ran across a publication, and compares NumPy's answers before and after it."""
    pairs, across = set(), set()
    for publication in record.publications:
        for order in completed:
            editions = dict(record.editions(order))
            if editions.get(publication.site, publication.edition) != publication.edition:
                if order.placed < publication.served < order.ending.received:
                    across.add(order)
                if not isinstance(order.work, Model) and len(pairs) < 10:
                    other = tuple((editions | {publication.site: publication.edition}).items())
                    pairs.add(((order.work, record.editions(order)), (order.work, other)))
    known = answers(record.book, {question for pair in pairs for question in pair})
    gap = min((worst_error(known[one], known[other]) for one, other in pairs), default=0)
    if gap < CLEARLY_DIFFERENT:
        findings.violate("inconclusive", f"another version moves some answer by only {gap:.1e}")
    findings.figures.append(
        f"{len(across)} jobs kept a version that was replaced as they ran; another moves an answer by {gap:.0e} or more"
    )


def _outputs(order: Order) -> dict[str, np.ndarray]:
    replies = {name: readings[0].reply for name in order.result["outputs"] if (readings := order.readings(name))}
    return {name: np.reshape(reply["values"], (reply["rows"], reply["cols"])) for name, reply in replies.items()}
