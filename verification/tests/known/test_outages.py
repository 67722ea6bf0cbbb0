"""An outage, in real time. It has passed twice since the cure in journal/1261, with little margin."""

import subprocess
import sys

from ...harness.command import ROOT
from .marks import known_issue

OVERLOAD = "-m verification.faults outages --size stand-in-slowly --seed 4102"


@known_issue(
    f"H12: short jobs outlast another site's outage. On eight cores: python3 {OVERLOAD}",
    symptom="the checker found a broken promise",
    run=False,
)
def test_short_jobs_end_during_another_sites_outage_on_overloaded_cores():
    checker = subprocess.run(["taskset", "-c", "0-7", sys.executable, *OVERLOAD.split()], cwd=ROOT, timeout=7200)

    assert checker.returncode == 0, "the checker found a broken promise"
