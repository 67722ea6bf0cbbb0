"""One folder for each suite of `bin/test`, beside the fixtures and references that they share."""
