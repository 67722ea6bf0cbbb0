"""Scripts whose result rounding decides, by a jump, a pole, an edge or a clamp."""

from collections.abc import Iterator
from itertools import chain, islice

import numpy as np
import pytest

from ...differential import books
from ...differential.arithmetic import Double, Extended
from ...differential.campaign import Engine
from ...differential.interpreter import Interpreter
from ...differential.syntax import parse
from ...differential.verdict import distance
from ...harness.cluster import Cluster
from ...harness.error import TOLERANCE
from .test_differential import campaign

SCRIPTS = 300
ORDERS = 64


def test_no_tie_gets_a_wrong_answer_and_controls_are_returned(seed):
    tally = campaign("ties", range(seed * SCRIPTS, (seed + 1) * SCRIPTS))
    assert tally.returned > 0.15 * SCRIPTS


@pytest.fixture(scope="module")
def session():
    with Engine().serving({"labels_1"}) as running:
        yield running


# `gap` is zero but for rounding, so another engine may have any small multiple of a last place there.
OPENING = 'labels = read("labels_1"); w = labels[, 5]; gap = mean(w * 7) / mean(w) / 7 - 1; tie = 11 * 2 ^ (-52)\n'


@pytest.mark.parametrize(
    "script",
    [
        "out = 1; if (gap == tie) out = 2",
        "out = 0; for (i in 1:9) out = out + mean(w * (gap + (i - 2) * w / w != tie))",
        "out = 1; for (i in 1:2) { if (gap == tie) out = 2 }",
        "out = 0; for (i in 1:9) out = out + mean(w * (gap + (i - 9) * w / w != tie))",
    ],
    ids=["branch", "rows in an early turn", "branch in a loop", "rows in a late turn"],
)
def test_one_particular_rounding_is_refused(session, script):
    verdict = session.verdict(f'{OPENING}{script}\nwrite(as.matrix(out), "out1")')
    assert verdict.detail.startswith("NUMERICALLY_UNSTABLE"), verdict.detail


def test_a_site_releases_the_greatest_gap_between_two_spellings(session):
    script = """labels = read("labels_1"); w = t(colMeans(labels))
        write(as.matrix(max(abs(rowSums(labels * t(w)) - labels %*% w)) < 1e-9), "out1")"""
    assert_numpy_agrees(Cluster(session.folder).run(script, {}), script)


def numpy_answers(script) -> Iterator[dict]:
    """NumPy's outputs on the rows as they are stored, and then in other orders."""
    rows, random = books.read("labels_1"), np.random.default_rng(0)
    for _ in range(ORDERS):
        interpreter = Interpreter({"labels_1": rows}.get, Double())
        interpreter.run(parse(script))
        yield interpreter.outputs
        rows = random.permutation(rows)


def exact_answer(script) -> dict:
    """In exact arithmetic `gap` is zero. Extended precision does the rest."""
    interpreter = Interpreter(books.read, Extended())
    interpreter.run(parse(script.replace(OPENING, f"{OPENING}gap = 0\n")))
    return interpreter.outputs


def assert_numpy_agrees(outcome, script, true_tie=False):
    """Another order of the rows counts only where exact arithmetic itself lies on the edge."""
    assert outcome.completed, outcome.error
    answers = chain([exact_answer(script)], islice(numpy_answers(script), ORDERS if true_tie else 1))
    assert any(distance(outcome.outputs, answer) <= TOLERANCE for answer in answers), script


# The check does not follow every rounding of these, and another engine may give another answer.
UNFOLLOWED_TIES = {
    "a loop converges on it": "out = 1; e = 0; for (i in 1:70) { e = (e + gap + 1) / 2; if (e - 1 == tie) out = 2 }",
    "the place of an extreme": """v = matrix("1 2 3", rows=3, cols=1); e = 1; out = 1
        for (i in 1:4) {
          e = e - (gap + 1) / 4; j = rowIndexMin(cbind(as.matrix(abs(e - tie)), as.matrix(2 ^ (-53))))
          out = out + as.scalar(v[as.scalar(j), 1])
        }""",
    "one of many tied turns": """e = 1; out = 1
        for (i in 1:20) { e = e * (gap + 1) / e; if (e - 1 == tie) out = out + (i == 3) }""",
    "one set of other arms": """k = 0; out = 1
        for (i in 1:12) { if (gap == tie) { k = k + 2 ^ i; out = 1 + (k == 2 ^ 3 + 2 ^ 7 + 2 ^ 9) } }""",
    "a clamp in a late turn": """out = 1
        for (i in 1:9) out = out + 1e12 * mean(max(out * w * (gap - tie + i - 8) - out * w, 0)) + mean(w)""",
    "a pole in a late turn": """out = 1
        for (i in 1:9) {
          out = out + mean(w + 0 / (exp(out * (gap + i - 8) / 100 * w / w) - exp(out * (1 + tie) / 100 * w / w)))
        }""",
}


@pytest.mark.parametrize("name", UNFOLLOWED_TIES)
def test_a_tie_that_is_not_followed_gets_an_answer_of_numpys(session, name):
    scripts = [
        f'{OPENING}tie = {places} * 2 ^ (-53)\n{UNFOLLOWED_TIES[name]}\nwrite(as.matrix(out), "out1")'
        for places in (-2, 0, 220)
    ]
    outcomes = Cluster(session.folder).run_all([(script, {}) for script in scripts])
    assert any(outcome.completed for outcome in outcomes)
    for script, outcome in zip(scripts, outcomes):
        if outcome.code not in ("NUMERICALLY_UNSTABLE", "TOO_FEW_ROWS"):  # A pole may be met in only a few rows.
            assert_numpy_agrees(outcome, script, true_tie="tie = 0 *" in script)


@pytest.mark.parametrize("use", [" }\nout = 0.99749 - z", "; out = 0.99749 - z }"], ids=["after its loop", "within its loop"])
def test_chaos_that_is_used_between_two_loops_is_refused(session, use):
    script = f"""{OPENING}z = 0.3 + mean(w) / 10; for (i in 1:200) {{ z = 3.99 * z * (1 - z){use}
        for (i in 1:60) out = tanh(3 * out)
        write(as.matrix(out), "out1")"""
    assert Cluster(session.folder).run(script, {}).code == "NUMERICALLY_UNSTABLE"


@pytest.mark.parametrize(
    "script",
    [
        "out = 1 + 1000 * (sum(matrix(0.1, rows=100000, cols=1)) / 10000 - 1) + 0 * gap",
        "out = rbind(as.matrix(1), as.matrix(gap))",
    ],
    ids=["a long sum of equal terms", "a small cell that is only rounding"],
)
def test_what_a_few_engines_give_otherwise_gets_an_answer_of_numpys(session, script):
    script = f'{OPENING}{script}\nwrite(as.matrix(out), "out1")'
    assert_numpy_agrees(Cluster(session.folder).run(script, {}), script)


def test_a_printed_sign_that_rounding_decides_is_marked(session):
    outcome = Cluster(session.folder).run(f'{OPENING}print(sign(gap)); write(as.matrix(mean(w)), "out1")', {})
    assert outcome.completed and outcome.job["printed"][0].startswith("?")
