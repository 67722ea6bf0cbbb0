"""The benchmark against a consortium that is already running, on machines of its own."""
