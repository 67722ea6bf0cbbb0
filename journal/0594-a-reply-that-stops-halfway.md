# A reply that stops halfway (H24)

Component: jobs. Status: current.

**How it showed.** `run` and `fetch` waited for ever when a connection went silent in the middle of an output.

**Cause.** The HTTP client's timeout ends with the headers.

**Fix.** `WatchedBody` fails a body of which nothing has come for 30 s. The call is then repeated like any other that broke. A slow
download that keeps moving has no limit.

**Test.** `ApiClientTest.asksAgainWhenAReplyStopsHalfway`.

**Cost.** Nothing.
