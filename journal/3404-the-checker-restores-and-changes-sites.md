# The promise checker restores a backup and changes the list of sites

Component: testing. Status: current.

Its rules knew no lawful loss, and no job that may do without a lender.

**A restore** cuts the record at the moment when the backup began. An order that had not ended by then is replaced by one that holds only the earlier replies, and its client carries on from there. So every rule applies unchanged, and none has an excuse for restores. The answers that were given up are still checked against NumPy.

**A removal** is a fault with a beginning and an end. Only a job that met it may lack that site, and its answer is then checked on the other sites.

The patches `backup`, `membership` and `old-ledger` plant a loss in `restore`, `site-list` and `put-back`. The checker caught the last; the other two have not been run.

Both new scenarios failed at first by the checker's own fault, and then passed on seed 3. A backup can hold jobs that came after it began, whose first request the cut had dropped. And a removal makes running jobs start a new attempt, as the manual says.
