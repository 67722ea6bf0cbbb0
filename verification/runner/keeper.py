"""python3 -m verification.runner.keeper CORES FOLDER COMMAND...

Runs one task's command on those cores, in that folder. A cluster's nodes detach from whoever starts them, so this
process adopts them. Their CPU time then counts as the task's, and none of them outlives it.
"""

import ctypes
import os
import signal
import subprocess
import sys
from contextlib import suppress

from .processes import ProcessTree

PR_SET_CHILD_SUBREAPER = 36


def keep(cores: set[int], folder: str, command: list[str]) -> int:
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        os.sched_setaffinity(0, cores)
    # An interrupt also reaches the command, which needs time to take its clusters down.
    signal.signal(signal.SIGINT, lambda *_: None)
    child = subprocess.Popen(command, cwd=folder)
    while (ended := os.wait())[0] != child.pid:
        pass
    while left := ProcessTree().below(os.getpid()):
        for pid in left:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        with suppress(ChildProcessError):
            os.wait()
    status = os.waitstatus_to_exitcode(ended[1])
    return status if status >= 0 else 128 - status


if __name__ == "__main__":
    sys.exit(keep(set(map(int, sys.argv[1].split(","))), sys.argv[2], sys.argv[3:]))
