"""Proof that the checker can fail: each patch takes one safeguard out of a copy of the engine."""
