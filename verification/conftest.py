import json
import os
import sys
from pathlib import Path

from .tests.groups import group_of

# The references are many small products, which a pool of BLAS threads only slows.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "2")


def pytest_addoption(parser):
    parser.addoption("--rows", type=int, default=210_000, help="of the generated loans; the stand-in has 2100000")
    parser.addoption("--credit-rows", type=int, default=200_000, help="to which the public credit data are resampled")
    # Gains a check of the tools where many small lenders withhold cells. Off because it takes ten more sites; what it
    # finds or costs beyond four was not measured. Turn it on after changing how bins are chosen. See journal/0255.
    parser.addoption("--all-lenders", action="store_true", help="deal the credit data to 14 lenders, not to 4")
    parser.addoption("--rtt-ms", type=float, default=1, help="of the links; the stand-in has 80")
    parser.addoption("--sweep", type=int, default=120, help="jobs in the accuracy sweep; a whole one has 583")
    parser.addoption("--scripts", type=int, default=200, help="random scripts")
    parser.addoption("--differential", type=int, default=600, help="scripts of the differential fuzzer")
    parser.addoption("--seed", type=int, default=1, help="of the data, the sweep and the scripts")
    parser.addoption("--group", help="run only one of the parts of a suite that bin/test runs side by side")
    parser.addoption("--list-to", type=Path, help="a file for each test's group, from which bin/test makes its tasks")


def pytest_collection_modifyitems(config, items):
    for test in items:
        test.user_properties.append(("id", test.nodeid))
    if group := config.getoption("--group"):
        config.hook.pytest_deselected(items=[test for test in items if group_of(test) != group])
        items[:] = [test for test in items if group_of(test) == group]


def pytest_collection_finish(session):
    if file := session.config.getoption("--list-to"):
        groups = {test.nodeid: group_of(test) for test in session.items}
        file.write_text(json.dumps({"python": sys.executable, "groups": groups}))
