"""Masked products, built while nodes are killed and cut off."""
