"""The same burst on Apache SystemDS 3.3.0, federated, over the same data and links."""
