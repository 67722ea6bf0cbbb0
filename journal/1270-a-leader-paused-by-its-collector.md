# A leader paused by its collector

Component: jobs. Status: current.

Found by the fault suite.

**How it showed.** With eight clusters on 32 cores, `coordinator-disks` broke `first-attempt` three times. Before any fault, the leader stood still for 5.8 s
in one young collection, and was replaced. The next leader paused for 0.4 to 0.95 s a dozen times. A follower starts an election after 2 to 3.5 s.

**Cause.** G1 copies what survives while all threads are stopped, and in a burst it copies to memory that the process has never touched.

- In the burst the leader allocates about 0.5 GB a second, and its heap grows from 0.5 to 1.9 GB in half a minute. Nearly all that lives is arrays of doubles, 350 MB at one look.
  There is no leak and no full collection, and no method makes a tenth of the garbage. A pause copies up to about 100 MB.
- On the virtual machine, first touching a gigabyte took 0.6 s where the host had already supplied the pages, and 6.9 s where it seemingly had not. Asking for huge pages gets the slow kind.
  With those the pauses were like the failed run's, and were spent in the kernel: 0.54 of the longest one's 0.63 s.
- G1 used up to 23 threads, and a pause waits for the last of them.

The 5.8 s itself was not reproduced, and that run kept no log of its collections. It came while all the clusters' heaps were growing. Some ten seconds later three
coordinators of another cluster stood still for 1 to 2 s with no collection at all, so the host was slow just then.

**Fix.** A coordinator uses Shenandoah, which marks and copies while the other threads run (`CoordinatorHeap`). A slow page then holds up only the thread that touches it.
A collection starts when about 768 MiB have been allocated, or a quarter of a small heap, and after ten idle seconds. So the heap is about as large as it was.

Pauses under the fault suite's small burst, on four cores that other work also used, with a heap of 4 GB and as many threads as for 32 cores. Each is one run.

| Collector | Load | Longest work in a pause | Longest, with the wait for threads to stop | The leader's heap |
|---|---|---|---|---|
| G1 | `coordinator-disks`, its first four minutes | 187 ms | 231 ms | 1.9 GB |
| Shenandoah | `coordinator-disks`, a whole run, which passed | 19 ms | 316 ms | 2.3 GB, with up to 195 jobs open |
| G1 | `site-paused`, with slow pages | 632 ms | 640 ms | 2.0 GB |
| Shenandoah | the same | 9 ms | 89 ms | 1.7 GB |

The second run shared its cores with builds and other clusters. Waking its threads after a pause took up to 0.64 s more, as the scheduler got round to them.

A smaller young space for G1 would shorten the pauses only in proportion, and [had made the heap grow](0274-the-coordinators-heap.md). Touching the whole heap at the start would take
minutes. ZGC keeps its heap in a file in memory, which a limit on the size of files would break.

**Test.** `CoordinatorHeapTest.garbageIsCollectedWhileTheCoordinatorRuns` starts a JVM with a coordinator's flags, and fails if a pause frees memory. It measures no time.

**Cost.**

- The collector's threads took 19 of the leader's 177 s of processor time. In `test_wide_products` the coordinator took 33 s of it, against 28 s. The full burst has not been timed again.
- A heap of 512 MB that was filled with tiny objects ran out after 42 s, against 13 s.
- An operator who names another collector must add `-XX:-UseShenandoahGC`.

**What remains.** If jobs fill the heap faster than it is collected, Shenandoah finishes that collection in a pause. None of these runs did. A JDK that was built without
Shenandoah gets G1, as before. And no collector helps when the machine itself stops a process.
