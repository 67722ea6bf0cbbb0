"""Measurements of speed. Each is a command: `python3 -m verification.benchmarks.<name>`."""
