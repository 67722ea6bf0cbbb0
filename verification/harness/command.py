"""The larkspur command of this checkout."""

import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


class CommandFailed(Exception):
    pass


def larkspur(*args, check=True, timeout=1800, cwd=None) -> subprocess.CompletedProcess:
    command = [str(ROOT / "bin" / "larkspur"), *map(str, args)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, cwd=cwd, stdin=subprocess.DEVNULL)
    if check and done.returncode != 0:
        raise CommandFailed(f"larkspur {' '.join(command[1:])} exited {done.returncode}:\n{done.stdout}{done.stderr}")
    return done


def example(name: str) -> str:
    return (ROOT / "examples" / f"{name}.dml").read_text()
