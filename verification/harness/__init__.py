"""What every check needs: a local cluster, a client of its API, data, and the measure of error."""
