# A site that hung up was taken for a stranger

Component: operations. Status: current.

**Found by:** a whole run of the tests on an overloaded machine, once.

**How it showed.** `test_strangers_at_a_partners_port_cannot_make_its_log_grow` found "Turned a caller away: null" in a partner's log. The line was from an earlier job on the same cluster.

**Cause,** by reading. Only a caller that has proven itself a site reaches that line, and only the end of a stream has no message. So a lender had hung up between its handshake and its first message.
The test searched the whole log, and not what its strangers had added.

**Fix.** Such an end is logged only for debugging, and the test reads the log from where it began.

**Cost.** None.
