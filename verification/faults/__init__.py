"""The promise checker: it records what clients see while nodes fail under load, and holds that against each promise."""
