"""A small cluster on some lenders' frames of `loans`."""

import json
from collections.abc import Iterator
from contextlib import contextmanager

from ...harness.cluster import running_cluster
from .test_library import POLICY

ANY_SCRIPT = {name: POLICY[name] for name in ("threshold", "analysts", "datasets", "masked_joins_with")} | {"scripts": ["*"]}
LIBRARY = POLICY | {"segments": {"loans": {"term": []}}}


def write(folder, loans, levels=None):
    """`levels` has those of each text column, if the schema is not to be drafted."""
    folder.mkdir(parents=True, exist_ok=True)
    loans.to_csv(folder / "loans.csv", index_label="key")
    if levels:
        kinds = {name: {"kind": "text", "levels": own} for name, own in levels.items()}
        columns = [{"name": name} | kinds.get(name, {"kind": "number"}) for name in loans]
        (folder / "loans.schema.json").write_text(json.dumps({"columns": columns}))
    return folder


@contextmanager
def cluster_of(folder, books, policy) -> Iterator:
    for site, loans in books.items():
        write(folder / "data" / site, loans)
    (folder / "policy.json").write_text(json.dumps(policy))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json") as cluster:
        yield cluster
        assert cluster.failed_audits() == {}
