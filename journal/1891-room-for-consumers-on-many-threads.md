# Room for consumers on many threads

**Problem.** A consumer has an accumulator for each scan thread, and the consumers' memory was the same on every machine. So the more cores a site had, the fewer jobs shared a pass.

**Decision.** An eighth of `memory_bytes` beyond the first GiB goes to the consumers. A site with a smaller budget is unchanged, and so is the heap.
