"""A disk that fails one process, through strace. The real disk, and every other process, go on."""

import signal
import subprocess
from pathlib import Path

from ..harness.cluster import eventually
from .watch import process_status

# Calls that never go to a socket. A plain write still succeeds, as one into the page cache would.
DISK_CALLS = "/^(f(data)?sync|p(read|write)64|ftruncate|(rename|unlink|mkdir)(at2?)?)$"
READS = "read,pread64"


class FaultyDisk:
    def __init__(self, pid: int, fault: list[str], ending: signal.Signals) -> None:
        self._ending = ending
        self._tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *fault, "-p", str(pid)])
        eventually(lambda: f"TracerPid:\t{self._tracer.pid}\n" in process_status(pid), 30, "strace to attach")

    def release(self) -> None:
        self._tracer.send_signal(self._ending)
        self._tracer.wait()


def stalled(pid: int) -> FaultyDisk:
    """Each call to a disk waits until `release`, and then succeeds."""
    return FaultyDisk(pid, [f"--trace={DISK_CALLS}", f"--inject={DISK_CALLS}:delay_enter=1000s"], signal.SIGKILL)


def unreadable(pid: int, folder: Path) -> FaultyDisk:
    """Each read of a file that is now in the folder fails. What the process has mapped stays readable."""
    files = [f"--trace-path={file}" for file in folder.rglob("*") if file.is_file()]
    return FaultyDisk(pid, [f"--trace={READS}", f"--inject={READS}:error=EIO", *files], signal.SIGTERM)
