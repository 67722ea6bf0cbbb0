"""A site publishes at a chosen moment of one call of the client, which must rest on one version all the same."""

import threading
from itertools import count

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, Ridge, errors

from ...harness.cluster import running_cluster

_random = np.random.default_rng(525)
X = _random.normal(size=2000)
FIRST = pd.DataFrame({"x": X, "y": (_random.logistic(size=len(X)) < 2 * X).astype(int)})
WIDER = pd.concat([pd.DataFrame({"branch": 100 + _random.normal(size=len(X))}), FIRST], axis=1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("versions")
    (folder / "data" / "north").mkdir(parents=True)
    FIRST.to_csv(folder / "data" / "north" / "loans.csv", index_label="key")
    with running_cluster(folder / "run", folder / "data", rtt_ms=1) as cluster:
        yield cluster


@pytest.fixture
def publish(cluster, tmp_path):
    def publish(frame):
        frame.to_csv(tmp_path / "loans.csv", index_label="key")
        cluster.command("publish", "--allow-dropped-rows", "north", tmp_path)

    publish(FIRST)
    return publish


def after_each(client, method, action):
    """Calls `action` with what the method has just returned, in one thread at a time."""
    original, lock = getattr(client, method), threading.Lock()

    def wrapped(*args, **options):
        result = original(*args, **options)
        with lock:
            action(result)
        return result

    setattr(client, method, wrapped)
    return client


@pytest.mark.parametrize("before, after", [(FIRST, WIDER), (WIDER, FIRST)], ids=["wider", "narrower"])
def test_columns_are_those_of_the_version_that_the_jobs_read(cluster, publish, before, after):
    publish(before)
    calls = count()
    client = after_each(larkspur.connect(cluster.folder), "datasets", lambda _: next(calls) == 0 and publish(after))
    assert client.means("loans", ["y"]).y.item() == pytest.approx(FIRST.y.mean(), rel=1e-9)


def test_folds_are_fitted_and_validated_on_one_version(cluster, publish):
    fits = count(1)

    def relabel(result):
        if "coefficients" in result and next(fits) == 1:
            publish(FIRST.assign(y=1 - FIRST.y))

    model = LogisticRegression(client=after_each(larkspur.connect(cluster.folder), "run", relabel))
    assert larkspur.cross_validate(model, "loans", "y", ["x"], cv=2).pooled.auc > 0.8


def test_a_score_is_not_taken_from_a_later_version(cluster, publish):
    model = LogisticRegression(client=larkspur.connect(cluster.folder)).fit("loans", "y", ["x"])
    expected, calls = model.score("loans", "y"), count(1)
    after_each(model.client, "datasets", lambda _: next(calls) == 1 and publish(WIDER))
    assert model.score("loans", "y") == pytest.approx(expected, rel=1e-9)


def test_a_call_that_is_always_overtaken_fails_by_name(cluster, publish):
    shifts = count(1)
    client = after_each(larkspur.connect(cluster.folder), "run", lambda _: publish(FIRST.assign(x=X + next(shifts))))
    with pytest.raises(errors.VersionUnavailable, match="north published new data during this call"):
        Ridge(client=client).fit("loans", "y", ["x"])
