"""A line on stderr that keeps a waiting analyst company."""

import sys
import time
from collections.abc import Callable

from .status import Status


def someone_is_watching() -> bool:
    return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())


class ProgressLine:
    def __init__(self, expected_round_trips: Callable[[], float]) -> None:
        self._expected = expected_round_trips
        self._began = time.monotonic()
        self._width = 0

    def __call__(self, status: Status) -> None:
        trips, expected = status.stats["round_trips"], self._expected()
        parts = [
            f"{status.state.lower()}, {time.monotonic() - self._began:.0f} s",
            f"round trip {trips}" + (f" of about {expected}" if trips < expected else ""),
            f"{status.stats['bytes_from_sites'] / 1e6:.1f} MB from the sites",
        ]
        if status.waiting_for:
            parts.append(f"waiting for {status.waiting_for}")
        parts += [line.partition("\n")[0][:40] for line in status.printed[-1:]]
        self._show(" | ".join(parts))

    def clear(self) -> None:
        if self._width:
            self._show("")
            print("\r", end="", file=sys.stderr, flush=True)

    def _show(self, text: str) -> None:
        print("\r" + text.ljust(self._width), end="", file=sys.stderr, flush=True)
        self._width = len(text)
