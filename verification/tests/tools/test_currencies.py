"""Lenders of different currencies, at sites that admit only the library."""

import json

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, Ridge
from numpy.testing import assert_allclose

from ...harness.cluster import eventually
from .books import LIBRARY, cluster_of, write

LEVELS = {"term": ["long", "short"]}


def book(seed):
    random, rows = np.random.default_rng(seed), 3000
    loans = pd.DataFrame({"amount": random.lognormal(9, 0.5, rows).round(2), "age": random.integers(20, 70, rows)})
    loans["term"] = random.choice(LEVELS["term"], rows)
    loans["margin"] = loans.age / 50 + random.normal(size=rows)
    return loans.assign(bad=(random.random(rows) < loans.age / 150).astype(int))


def state_currency(cluster, site, currency):
    config, earlier = cluster.folder / "nodes" / site / "config.json", cluster.nodes[site]["pid"]
    config.write_text(json.dumps(json.loads(config.read_text()) | {"currency": currency}))
    cluster.kill(site)
    eventually(lambda: cluster.command("start", site, check=False) and cluster.nodes[site]["pid"] != earlier, 60, "a new process")
    eventually(lambda: cluster.is_ready(site), 120, f"{site} to serve")


def refusal_of_age(client):
    with pytest.raises(larkspur.LarkspurError) as refusal:
        client.describe("loans", ["age"])
    return str(refusal.value)


def test_only_amounts_are_refused_once_the_schema_lists_the_others(tmp_path):
    books = {"north": book(1), "south": book(2)}
    pooled = pd.concat(books.values())
    with cluster_of(tmp_path, books, LIBRARY) as cluster:
        client = larkspur.connect(cluster.folder)
        Ridge(client=client).fit("loans", "margin", ["amount"])
        state_currency(cluster, "north", "EUR")
        state_currency(cluster, "south", "SEK")
        eventually(lambda: "'age' is in SEK at south, but in EUR at north" in refusal_of_age(client), 120, "both announcements")

        for site, loans in books.items():
            schema = write(tmp_path / site, loans, LEVELS) / "loans.schema.json"
            schema.write_text(json.dumps(json.loads(schema.read_text()) | {"not_amounts": ["age", "margin", "bad"]}))
            cluster.command("publish", site, schema.parent)
        model = Ridge(client=client, alpha=0).fit("loans", "margin", ["age"])
        assert_allclose(model.predict(pooled), np.polyval(np.polyfit(pooled.age, pooled.margin, 1), pooled.age), rtol=1e-9)
        LogisticRegression(client=client).fit("loans", "bad", ["age", "term"], where='term == "long"').validate("loans", "bad")
        assert client.woe("loans", "age", "bad").iv > 0
        assert client.describe("loans", ["age"]).loc["age", "mean"] == pytest.approx(pooled.age.mean(), rel=1e-9)
        for pooling in (
            lambda: Ridge(client=client).fit("loans", "margin", ["age", "amount"]),
            lambda: client.woe("loans", "amount", "bad"),
            lambda: client.describe("loans"),
        ):
            with pytest.raises(larkspur.LarkspurError, match="'amount' is in SEK at south, but in EUR at north"):
                pooling()
