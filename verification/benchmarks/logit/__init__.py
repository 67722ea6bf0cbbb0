"""Joined logits on the stand-in, against the time that their bytes need on the busiest link."""
