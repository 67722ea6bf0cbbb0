"""Shows where a JVM that seems to hang is waiting. It is left running, since it may only be slow."""

import subprocess
from collections import defaultdict
from pathlib import Path

from .processes import PROC

LEAST_SECONDS = 300.0
TIMES_ITS_USUAL = 3
JCMD_SECONDS = 60


def patience(usual_seconds: float) -> float:
    return max(LEAST_SECONDS, TIMES_ITS_USUAL * usual_seconds)


def dump_threads(pid: int, file: Path) -> str:
    """Writes the dump, and returns each distinct stack once. Unlike SIGQUIT's, this dump has the virtual threads."""
    try:
        jcmd = (PROC / str(pid) / "exe").resolve().with_name("jcmd")
        command = [str(jcmd), f"-J-Dsun.tools.attach.attachTimeout={JCMD_SECONDS * 1000}", str(pid), "Thread.dump_to_file", str(file)]
        subprocess.run(command, capture_output=True, timeout=JCMD_SECONDS, check=True)
        threads = file.read_text(errors="replace").split("\n\n")
    except (OSError, subprocess.SubprocessError) as error:
        return f"There is no dump: {error}"
    by_stack: dict[str, list[str]] = defaultdict(list)
    for thread in threads:
        name, _, stack = thread.strip().partition("\n")
        by_stack[stack].append(name)
    return "\n".join(f"{len(names)} like {names[0]}\n{stack}" for stack, names in by_stack.items())
