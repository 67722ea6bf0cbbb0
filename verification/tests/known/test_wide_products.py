"""A round trip that is too large for a site is refused, although it could be split."""

import numpy as np

from ...harness.data import write_split
from .. import expect
from .marks import known_issue

# 300 units fit. With 320, earlier releases failed too, on the size of the reply.
ROWS, COLUMNS, UNITS, PASSES = 120, 2000, 313, 2


@known_issue("H2: a round trip that passes a site's 104 MiB with its perturbed runs is refused, and not split")
def test_a_loop_on_a_wide_product_completes(start, tmp_path):
    features = np.random.default_rng(7).uniform(1, 2, (ROWS, COLUMNS)).round(3)
    write_split(tmp_path / "data", "features", features, {"north": ROWS})
    script = f"""
        X = read("features")
        W = sin(seq(1, {COLUMNS}) %*% t(seq(1, {UNITS}))) / 1000
        for (i in 1:{PASSES}) W = W - 1e-6 * (t(X) %*% tanh(X %*% W))
        write(W, "W")
    """
    weights = np.sin(np.outer(np.arange(1, COLUMNS + 1), np.arange(1, UNITS + 1))) / 1000
    for _ in range(PASSES):
        weights = weights - 1e-6 * (features.T @ np.tanh(features @ weights))

    expect.matches(start().run(script, {}, timeout=120), W=weights)
