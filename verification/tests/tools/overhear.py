"""Finds out what a procedure of the library asked for on its way."""

import re

import numpy as np


def calls_of(client, function: str, table: str) -> list[np.ndarray]:
    """Repeats the latest job, and gives the value of the DML `table` at the start of each call of one of its functions."""
    job = client.jobs(limit=1)[0].result()
    printing = f'print("heard " + toString({table}, rows = 10000, decimal = 17, sep = " ", linesep = ";"))'
    script, found = re.subn(rf"^{function} = function[^{{]*{{", lambda head: f"{head[0]} {printing}\n", job.script, flags=re.M)
    assert found == 1
    heard = [line[6:].rstrip(";") for line in client.run(script, job.args).printed if line.startswith("heard ")]
    return [np.array([row.split() for row in one.split(";")], dtype=float) for one in heard]
