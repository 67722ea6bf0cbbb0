"""The README's known issues that need a whole cluster. Each test asserts the right behaviour, and fails today."""
