"""A site archives its boundary log under load, and the chain can still be followed from its first line."""

import gzip
import hashlib
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from ...harness.cluster import eventually, running_cluster
from ...harness.command import larkspur
from ...harness.data import write_split

X = np.random.default_rng(3).normal(size=(200, 1))
SUMS, ITERATIONS, ANALYSTS = 40, 25, 2
# Each sum is a line of its own, so a job writes a thousand.
SCRIPT = f"""
    X = read($X)
    w = $start
    for (i in 1:{ITERATIONS}) {{
      w = ({" + ".join(f"mean(cos(X * {k / SUMS} + w))" for k in range(1, SUMS + 1))}) / {SUMS}
    }}
    write(w, "w")
"""


def answer(w: float) -> float:
    for _ in range(ITERATIONS):
        w = np.cos(X * np.arange(1, SUMS + 1) / SUMS + w).mean()
    return w


def segments(folder: Path) -> list[Path]:
    """Those that operations.md names. A site that was stopped while archiving leaves a hidden draft beside them."""
    return sorted([*folder.glob("*.jsonl"), *folder.glob("*.jsonl.gz")])


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """The site is killed twice while jobs run: as soon as it has archived one segment, and after two more."""
    folder, enough = tmp_path_factory.mktemp("archive"), threading.Event()
    write_split(folder / "data", "X", X, {"north": len(X)})
    archive = folder / "archive"

    def keep_submitting(analyst: int) -> None:
        with cluster.analyst(analyst) as api:
            while not enough.is_set():
                outcome = api.run(SCRIPT, {"X": "X", "start": analyst / 10}, force={"loops": "step"})
                assert outcome.outputs["w"].item() == pytest.approx(answer(analyst / 10), rel=1e-9)

    def restart() -> None:
        cluster.kill("north")
        eventually(lambda: not cluster.is_ready("north"), 60, "the site to die")
        cluster.command("start", "north")

    with running_cluster(folder / "run", folder / "data", rtt_ms=1) as cluster, ThreadPoolExecutor(ANALYSTS) as pool:
        settings = Path(cluster.nodes["north"]["dir"]).parent / "config.json"
        settings.write_text(json.dumps(json.loads(settings.read_text()) | {"boundary_log_archives": [str(archive)]}))
        restart()
        load = [pool.submit(keep_submitting, analyst) for analyst in range(1, ANALYSTS + 1)]
        try:
            for count in (1, 3):
                eventually(lambda: len(segments(archive)) >= count or any(job.done() for job in load), 600, "an archive")
                restart()
        finally:
            enough.set()
        for jobs in load:
            jobs.result()
        (folder / "anchors.json").write_text(larkspur("anchor", "--dir", cluster.folder).stdout)
        log = Path(cluster.nodes["north"]["boundary_log"])
    return log, archive, folder / "anchors.json"


def audit(log: Path, archive: Path, anchors: Path):
    return larkspur("audit", log, "--archive", archive, "--anchor", anchors, check=False)


def test_the_log_passes_its_audit_with_the_archive_and_not_without(site):
    log, archive, anchors = site
    assert segments(log)[0].name > segments(archive)[1].name
    assert audit(log, archive, anchors).returncode == 0
    alone = larkspur("audit", log, "--anchor", anchors, check=False)
    assert alone.returncode == 1 and "--archive" in alone.stdout


def test_the_chain_can_be_followed_with_nothing_but_gzip(site):
    log, archive, _ = site
    texts = {file.stem: gzip.decompress(file.read_bytes()) for file in segments(archive)}
    texts |= {file.name: file.read_bytes() for file in segments(log)}
    previous = "0" * 64
    for seq, text in enumerate(b"".join(texts[name] for name in sorted(texts)).splitlines(), 1):
        line = json.loads(text)
        assert (line["seq"], line["prev"]) == (seq, previous)
        previous = hashlib.sha256(text).hexdigest()


TAMPERINGS = {
    "edit a line": lambda stored: gzip.compress(gzip.decompress(stored).replace(b"analyst-001", b"analyst-002", 1), 1),
    "drop the last line": lambda stored: gzip.compress(b"".join(gzip.decompress(stored).splitlines(True)[:-1]), 1),
    "flip a bit": lambda stored: stored[:5000] + bytes([stored[5000] ^ 1]) + stored[5001:],
    "empty it": lambda stored: gzip.compress(b""),
}


@pytest.mark.parametrize("tamper", TAMPERINGS.values(), ids=TAMPERINGS)
def test_tampering_with_an_archived_segment_fails_the_audit(site, tmp_path, tamper):
    log, archive, anchors = site
    victim = segments(shutil.copytree(archive, tmp_path / "archive"))[1]
    victim.write_bytes(tamper(victim.read_bytes()))
    assert audit(log, tmp_path / "archive", anchors).returncode == 1
