# One lender of 16 threads, which reads from its disk

Component: benchmark. Status: record.

**The question.** The full size is projected from lenders that share one machine, have at most 504,000 rows and 2 GiB, and find their tables in the page cache.
Does the cost of a row hold at a lender with 16 threads and 16 GiB to itself, when each pass must read the table from the disk?

One further machine answers it: 16 threads for the lender, and 16 for the coordinators and the analysts.
