"""How long one analyst waits on an idle cluster."""
