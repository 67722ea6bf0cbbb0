"""The bugs in docs/known-issues.md that need a whole cluster. Each test asserts the right behaviour, and fails today."""
