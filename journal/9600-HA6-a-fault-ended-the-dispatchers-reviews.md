# HA6: One fault ended the dispatcher's reviews for the term

Component: jobs. Status: current.

**Found by** a model's review of the code.

**How it showed.** After one exception in the review that runs each second, a job that waited for a thread never started. The same review resumes and fails the jobs that wait for a site. Nothing was logged.

**Cause.** A scheduled executor never runs a task again once it has thrown. `Dispatcher.reconsider` caught only errors, and the expiry of resumable jobs caught nothing. These were the only two such tasks in the main code.

**Fix.** Both go through `Dispatcher.every`, which logs an exception and goes on. `PeriodicTask` does the same, but would take two more threads in each term, and the dispatcher must work when the system has none to give.

**Test.** `NoThreadTest`, with one fault. Before the fix its job had not completed after 60 s.

**Cost.** A lasting fault is logged once a second.

**Still open.** One failed read of a recovery log discards the job's stored replies, and its hold on versions (`RecoveryLogTest`, marked). A retry is no small fix, since that read runs under the lock that every submission needs.
Two more were only read, and have no test: a failed read during a suspension leaves a job shown as running, and a fault in one job's piece ends the term.
