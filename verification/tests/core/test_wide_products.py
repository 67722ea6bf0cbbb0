"""A round trip that is too large for a site is sent in parts."""

import numpy as np

from ...harness.cluster import running_cluster
from ...harness.data import write_split
from .. import expect

# With its perturbed runs, a round trip of 300 units fits in a site's memory, and one of 313 does not.
ROWS, COLUMNS, UNITS, PASSES = 120, 2000, 313, 2

# More columns than a site's X'X may have.
TILED = 1600


def test_a_loop_on_a_wide_product_and_wider_products_complete(tmp_path, monkeypatch):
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

    monkeypatch.setenv("LARKSPUR_COORDINATOR_JAVA_OPTIONS", "-Xms128m -Xmx1g")
    with running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=1) as cluster:
        expect.matches(cluster.run(script, {}, timeout=120), W=weights)

        centred = features[:, :TILED] - features[:, :TILED].mean(axis=0)
        gram = f'X = read("features")[, 1:{TILED}]; X = X - colMeans(X); write(t(X) %*% X, "G")'
        outcome = cluster.run(gram, {}, timeout=120)
        expect.matches(outcome, G=centred.T @ centred)
        assert np.array_equal(outcome.outputs["G"], outcome.outputs["G"].T)

        oblong = f'X = read("features"); write(t(X[, 1:{TILED // 2}]) %*% sqrt(X), "G")'
        expect.matches(cluster.run(oblong, {}, timeout=120), G=features[:, : TILED // 2].T @ np.sqrt(features))
