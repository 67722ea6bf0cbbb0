"""The API, the examples, refusals and deployment, on whole clusters."""
