# Where a thousand submissions spend their time

Component: benchmark. Status: current.

[1547](1547-two-million-jobs.md) accepted 1,000 jobs at once in 7.2 s on four cores, against an aim of 5, and did not say why.

The same trial was run three times just after a start, with three coordinators, a site and the clients all on three cores of an overloaded machine. It took 21.0, 13.2 and 11.8 s.
The third round, up to the end of its jobs, used 97 CPU seconds: 41 at the leader, 37 at the followers, 15 in the Python clients and 4 at the site. Of those, 19 were the JIT's.
Every client also made two TLS handshakes, since it began at a follower.

In the leader's samples of Java code, accepting a job was 4% and planning it 7%. Running the jobs, which begins while others are still being accepted, was 14%.

So on so few cores the trial measures mostly what surrounds an acceptance, and nothing was changed. The aim is still not shown. It needs a run in which the leader has cores of its own.
