"""The main job of journal/0001, and its yardstick. The mixes are frozen: see journal/0048."""
