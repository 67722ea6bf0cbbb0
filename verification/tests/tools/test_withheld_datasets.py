"""A dataset that one lender withholds is not taken for a misspelt one."""

from dataclasses import replace
from itertools import count, cycle

import larkspur
import pandas as pd
import pytest
from larkspur import errors

from ...harness.command import CommandFailed
from ..privacy.tap import node_folder
from .books import LIBRARY, cluster_of, write

LOANS = pd.DataFrame({"income": range(1000, 1420), "term": ["long", "short"] * 210})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    books = {"north": LOANS[:200], "south": LOANS[200:400], "tiny": LOANS[400:]}
    folder = tmp_path_factory.mktemp("withheld")
    (folder / "data" / "north").mkdir(parents=True)
    pd.DataFrame({"bad": [0, 0, 1, 0] * 50}).to_csv(folder / "data" / "north" / "outcomes.csv", index_label="key")
    with cluster_of(folder, books, LIBRARY | {"datasets": ["loans"]}) as cluster:
        yield cluster


def test_the_lender_is_named_with_the_remedy(cluster):
    client = larkspur.connect(cluster.folder)
    with pytest.raises(errors.TooFewRows, match='without\\("tiny"\\)'):
        client.count("loans")
    assert client.without("tiny").count("loans") == 400
    with pytest.raises(ValueError, match="there is no dataset 'laons'"):
        client.count("laons")


def withheld_in(client, readings):
    """The dataset is missing from these readings of the catalog, counted from 1, and from nothing else."""
    whole, numbers = client.datasets, count(1)
    client.datasets = lambda: {} if next(numbers) in readings else whole()
    return client


def test_a_call_starts_again_if_the_dataset_is_admitted_just_after_the_catalog_was_read(cluster):
    client = withheld_in(larkspur.connect(cluster.folder).without("tiny"), {1})
    assert client.count("loans") == 400


def test_a_dataset_that_keeps_coming_and_going_is_not_called_unknown(cluster):
    client = withheld_in(larkspur.connect(cluster.folder).without("tiny"), {1, 2, 3})
    with pytest.raises(errors.VersionUnavailable, match="began or ceased to offer 'loans'"):
        client.count("loans")


def test_a_denial_in_the_last_try_is_not_called_a_publication(cluster):
    client = larkspur.connect(cluster.folder).without("tiny")
    now = client.datasets()
    readings = cycle([now | {"outcomes": replace(now["loans"], name="outcomes")}, now])
    client.datasets = lambda: next(readings)
    with pytest.raises(errors.PolicyDenied, match="north"):
        client.count("outcomes")


@pytest.mark.parametrize("name", ["outcomes", "outcomes.bad"])
def test_a_withheld_dataset_is_not_taken_for_a_column(cluster, name):
    client = larkspur.connect(cluster.folder).without("tiny")
    with pytest.raises(errors.PolicyDenied, match="north"):
        client.means("loans", [name])
    with pytest.raises(errors.PolicyDenied, match="north"):
        client.count("loans", where=f"{name} == 1")
    with pytest.raises(ValueError, match=f"'loans' has no column 'my {name}'"):
        client.count("loans", where=f"`my {name}` == 1")


def test_a_publication_names_a_policy_that_cannot_be_read(cluster, tmp_path):
    policy = node_folder(cluster, "north") / "policy.json"
    sound = policy.read_text()
    policy.write_text(sound[:-9])
    try:
        with pytest.raises(CommandFailed, match="policy.json cannot be read"):
            cluster.command("publish", "north", write(tmp_path, LOANS[:200]))
    finally:
        policy.write_text(sound)
