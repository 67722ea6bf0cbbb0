# A disk that was once full

Component: ledger. Status: current.

**Problem.** Under load, we filled all three coordinators' disks for 25 s. Two failed to write a result, and Ratis
stopped their servers, as it should. A minute after there was room again, both still said `stopped`. Their processes
lived on, so no service manager would have restarted them, and accepted jobs would never have ended.

**Options.**

- Exit, and leave it to the service manager. A local cluster has none.
- Retry the write inside the state machine. That does not cover Ratis's own log.
- Put the coordinator together anew in the same process, as a site does when its store is damaged. Chosen: to everyone
  else it is a restart, which is well tested.

**Two more holes, found by reading.** Neither was provoked.

- If the write that fails is to Ratis's log, its server stays alive and fails every later write. The state machine now
  takes note of that, and the coordinator counts as stopped.
- A log that cannot be opened is set aside as damaged. On full disks, all three coordinators could have set sound logs
  aside. A coordinator now refuses to open its log with less than 64 MiB free.

**Measured.** With the same faults at the same times, there was a leader about 2 s after room was made, and no job was
lost. The test in `test_deployment.py` makes a write fail by removing a folder. It failed at first, because that folder
was not made again at a start. Now it is.

**A false alarm.** The checker then said that 606 accepted jobs were not listed. Our harness had sorted a thousand
tokens by name, and so listed the jobs of analysts 101 to 200 with their neighbours' tokens. We mended that, took the
lists again from the same coordinators, and judged the same record with the same checks.
