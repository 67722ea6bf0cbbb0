"""Joined models on the stand-in: their answers, their time against the wire, and what a build does to the burst."""
