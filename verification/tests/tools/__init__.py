"""The analysts' tools: the Python client, the web console and the tutorial. `bin/test tools` runs these."""
