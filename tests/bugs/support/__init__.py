"""The networks that the scripts start, and their verdicts."""
