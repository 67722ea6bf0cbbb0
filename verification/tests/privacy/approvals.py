"""Puts a cluster's sites into the mode that admits only approved scripts, as their owners would."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from ...harness.cluster import Cluster
from ...harness.command import larkspur
from .tap import node_folder


def approve_all(cluster: Cluster, jobs: list[tuple[str, dict]], folder: Path, *options: str, at_once=4) -> list[Path]:
    def approve(number):
        script, args = jobs[number]
        source, approval = folder / f"{number}.dml", folder / f"{number}.json"
        source.write_text(script)
        words = [f"{name}={json.dumps(value)}" for name, value in args.items()]
        larkspur("approve", "--dir", cluster.folder, source, *words, "--out", approval, *options)
        return approval

    with ThreadPoolExecutor(at_once) as owners:
        return list(owners.map(approve, range(len(jobs))))


def _replace(file: Path, text: str) -> None:
    """A site that reads half a policy admits nobody, and the coordinators believe that until its next heartbeat."""
    draft = file.with_suffix(".new")
    draft.write_text(text)
    draft.replace(file)


@contextmanager
def admitting_only(cluster: Cluster, approvals: list[Path]):
    files = [node_folder(cluster, site) / "policy.json" for site in cluster.sites]
    policies = {file: file.read_text() for file in files}
    try:
        for file, policy in policies.items():
            _replace(file, json.dumps(json.loads(policy) | {"scripts": list(map(str, approvals))}))
        yield
    finally:
        for file, policy in policies.items():
            _replace(file, policy)
