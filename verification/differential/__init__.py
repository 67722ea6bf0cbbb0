"""A differential fuzzer: random scripts on random data, run by a cluster and by an interpreter written in NumPy."""
