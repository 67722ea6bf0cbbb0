"""A dataset that one lender withholds is not taken for a misspelt one."""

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
    with cluster_of(tmp_path_factory.mktemp("withheld"), books, LIBRARY) as cluster:
        yield cluster


def test_the_lender_is_named_with_the_remedy(cluster):
    client = larkspur.connect(cluster.folder)
    with pytest.raises(errors.TooFewRows, match='without\\("tiny"\\)'):
        client.count("loans")
    assert client.without("tiny").count("loans") == 400
    with pytest.raises(ValueError, match="there is no dataset 'laons'"):
        client.count("laons")


def test_a_publication_names_a_policy_that_cannot_be_read(cluster, tmp_path):
    policy = node_folder(cluster, "north") / "policy.json"
    sound = policy.read_text()
    policy.write_text(sound[:-9])
    try:
        with pytest.raises(CommandFailed, match="policy.json cannot be read"):
            cluster.command("publish", "north", write(tmp_path, LOANS[:200]))
    finally:
        policy.write_text(sound)
