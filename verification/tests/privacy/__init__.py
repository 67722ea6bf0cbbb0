"""Promise 3, attacked from outside: hostile scripts, planted markers, and a tap inside TLS."""
