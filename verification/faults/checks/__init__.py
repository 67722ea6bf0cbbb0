"""One small checker for each promise. They read a finished record, and touch no cluster."""
