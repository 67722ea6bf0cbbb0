"""Promise 1 under stress: a sweep of numerically hard jobs, and scripts made at random."""
