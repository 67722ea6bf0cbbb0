"""Scripts as different credit modellers write them, each checked against a pooled run and a budget of round trips."""
