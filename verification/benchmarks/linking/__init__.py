"""Private linking: its time and memory."""
