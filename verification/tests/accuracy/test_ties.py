"""Scripts whose result rounding decides, by a jump, a pole, an edge or a clamp."""

import pytest

from ...differential.campaign import Engine
from .test_differential import campaign

SCRIPTS = 300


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
