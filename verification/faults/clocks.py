"""A wall clock of its own for each node, through libfaketime. Monotonic clocks, and the machine's, stay as they are."""

import os
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

# Relative, so each node reads the one in its own working folder.
OFFSET_FILE = "clock-offset"


@contextmanager
def separate_clocks() -> Iterator[None]:
    """For the nodes that are started meanwhile."""
    libraries = sorted(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    if not libraries:
        raise FileNotFoundError("This scenario needs libfaketime. On Debian: apt-get install libfaketime")
    before = dict(os.environ)
    os.environ.update(
        LD_PRELOAD=str(libraries[0]),
        FAKETIME_TIMESTAMP_FILE=OFFSET_FILE,
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )
    try:
        yield
    finally:
        os.environ.clear()
        os.environ.update(before)


def set_offset(working_folder: Path, seconds: int) -> None:
    draft = working_folder / f"{OFFSET_FILE}.draft"
    draft.write_text(f"{seconds:+d}\n")
    draft.replace(working_folder / OFFSET_FILE)
