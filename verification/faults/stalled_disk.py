"""A disk that stops answering one process, through strace. The real disk, and every other process, go on."""

import subprocess

from ..harness.cluster import eventually
from .watch import process_status

# Calls that never go to a socket. A plain write still succeeds, as one into the page cache would.
DISK_CALLS = "/^(f(data)?sync|p(read|write)64|ftruncate|(rename|unlink|mkdir)(at2?)?)$"


class StalledDisk:
    """Each such call waits until `release`, and then succeeds."""

    def __init__(self, pid: int):
        calls = [f"--trace={DISK_CALLS}", f"--inject={DISK_CALLS}:delay_enter=1000s"]
        self._tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *calls, "-p", str(pid)])
        eventually(lambda: f"TracerPid:\t{self._tracer.pid}\n" in process_status(pid), 30, "strace to attach")

    def release(self) -> None:
        self._tracer.kill()
        self._tracer.wait()
