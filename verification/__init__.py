"""Black-box checks of Larkspur: they use only the command, the HTTP API and the files that the contract names."""
