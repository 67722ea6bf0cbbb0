# T27: A crowd of callers closed the API's port

Component: operations. Status: current.

**Found by:** a whole run of the tests, in which `SlowCallersTest.silentStrangersKeepNoAnalystOut` failed. The run before it had passed on the same commit. Alone on two cores it failed three times in four.

**How it showed.** An analyst who connected just behind 256 silent strangers had her connection reset. In one run of four, Jetty also closed the listening socket, so that the API was gone until a restart.

**Cause.** The fix of [T14](2514-T14-a-restart-stranded-requests.md) let a selector accept, in place of a thread. A selector empties the whole backlog, whatever the limit on connections says, and the limit then hangs up on everyone beyond it.
The limit also pauses and resumes the accepting. With a selector that cancels a key and registers it again. If both fall between two selects, the second throws `CancelledKeyException`, and Jetty closes the port.

**Fix.** One thread accepts again, and waits at the limit while callers wait in the backlog. T14 came from interrupting that thread, so a stop now only wakes it, and the closed port ends it.
The JDK returns a socket that it accepted just before a close, and loses one only to an interrupt.

**Test.** `SlowCallersTest.norDoStrangersWhoArrivedAllAtOnceJustBeforeHer` fills the backlog first, so it needs no luck: it failed four times in four without the fix. `StoppingTest` still guards T14.

**Cost.** One thread.

**Lesson.** The failure looked like an unsteady test, and was a way to take the API down with no token.
