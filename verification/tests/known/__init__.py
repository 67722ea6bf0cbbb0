"""The known issues of the README that need a whole cluster. Each test asserts the right behaviour, and fails today."""
