"""A site that scans on a real Spark master and workers. `bin/test workers` runs these."""
