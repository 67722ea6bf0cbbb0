# S7, again: strangers' connections took most of a heap

Component: operations. Status: current.

**How it showed.** 2,040 callers with no token asked for `/openapi.yaml` many times and read nothing. That took 375 MB of a heap of 512 MB, and the jobs' accounts knew nothing of it.

**Cause.** Half of it was Jetty's cache of headers, of 100 KB for each connection.

**Fix.** The cache is off. The same review found three small faults at a site's `http` port. A reply to `HEAD` had a body, an empty line before a request got no
answer, and carriage returns did not count towards the 16 KiB of a head.

**Tests.** `SlowCallersTest.noConnectionKeepsACacheOfHeaders`, which checks only the setting, and `OperatorPagesTest`.

**Cost.** Each request's headers are parsed anew. A port full of such strangers still takes about a third of a heap of 512 MB to 4 GB.
