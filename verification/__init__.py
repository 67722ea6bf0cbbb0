"""Black-box checks of Larkspur: they use only the command, the HTTP API and a cluster's documented files."""
