"""The queue behind `bin/test`: it cuts the suites into tasks, and runs as many at once as the machine has room for."""
