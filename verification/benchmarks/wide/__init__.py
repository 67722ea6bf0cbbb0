"""Jobs on thousands of columns."""
