"""Plain requests that have an answer, and are refused."""

import json

import numpy as np

from ...harness.cluster import eventually
from ...harness.command import larkspur as command
from .books import ANY_SCRIPT, LINKED, bureau_of, loans, refusal_of
from .marks import known_issue


@known_issue("ST15: a job is refused while a site that is away has yet to state its currency", symptom="no stated unit")
def test_a_job_waits_for_the_site_that_is_being_upgraded(consortium):
    cluster = consortium(ANY_SCRIPT, {"north": loans(0, 500), "south": loans(100_000, 500)}).cluster

    def start_in_euros(site):
        config = cluster.folder / "nodes" / site / "config.json"
        config.write_text(json.dumps(json.loads(config.read_text()) | {"currency": "EUR"}))
        earlier = cluster.nodes[site]["pid"]
        eventually(lambda: cluster.command("start", site, check=False) and cluster.nodes[site]["pid"] != earlier, 60, "a new process")

    script = 'write(sum(read("loans")[, "amount"]), "total")'
    cluster.kill("south")
    cluster.kill("north")
    start_in_euros("north")
    assert cluster.run(script, {}, sites=["north"]).completed

    with cluster.analyst() as api:
        reply = api.submit(script, {}, wait_for_sites=3600)
        assert reply.status == 202, reply.body["error"]["message"]
        start_in_euros("south")
        assert api.wait(reply.body["id"])["state"] == "COMPLETED"


@known_issue("ST17: psi is called unstable for an edge that is a common value", symptom="NumericallyUnstable")
def test_psi_takes_the_rates_of_a_rate_card_for_edges(consortium):
    card = [5.32, 6.49, 6.97, 7.39, 7.91, 8.39, 9.16, 9.75, 10.64, 11.47, 12.59, 13.99]
    book = loans(0, 12_000)
    # A few loans lie just above each rate of the card, too few for a bin of their own.
    book["rate"] = (np.resize(card, len(book)) + 0.02 * (book.index < 20 * len(card))).round(2)
    sites = consortium({"segments": {"loans": {"term": [48]}}}, {"north": book})

    refusal = refusal_of(lambda: sites.client.psi("loans", "rate", expected="term < 48", actual="term >= 48", bins=card[1:-1]))

    assert not refusal, refusal


@known_issue("ST18: a removed lender's range still counts, so the last lender's is denied", symptom="PolicyDenied")
def test_the_last_lenders_linked_rows_answer_as_its_own_do(consortium):
    books = {"north": loans(0, 1000), "south": loans(100_000, 1000)}
    sites = consortium(LINKED | {"least_lenders": 0}, books | {"credit": bureau_of(*books.values())})
    cluster, client = sites.cluster, sites.client
    eventually(lambda: not refusal_of(lambda: client.describe("bureau", ["score"])), 90, "the links")
    config = cluster.folder / "nodes" / "coordinator-1" / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"sites": ["north", "credit"]}))
    eventually(lambda: not cluster.is_ready("south"), 90, "south to be turned away")
    command("operator", "remove-site", "--dir", cluster.folder, "south")
    eventually(cluster.leader, 90, "a leader")
    client.describe("loans", ["amount"])

    refusal = refusal_of(lambda: client.describe("bureau", ["score"]))

    assert not refusal, refusal
