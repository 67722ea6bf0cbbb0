PAIRS = {}
