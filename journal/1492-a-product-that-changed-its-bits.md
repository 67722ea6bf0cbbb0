# A product that changed its bits

Component: accuracy. Status: current.

**How it showed.** The same CG on the same recorded replies gave one result in a fresh JVM, another a few seconds later, and a third in between.

**Cause.** `Products` ended each dot product with `reduceLanes`, whose order is not specified. The interpreter adds the lanes one by one, and the compiled code in halves.

**Why it matters.** The range replay finds each aggregate by the lineage of its recipe, which holds the bits of the broadcast values. If the method is compiled between a run and its
replay, the replay finds nothing and ends early, and what follows goes unchecked by ranges. This was read from the code, and not provoked.

**Fix.** The lanes are stored and added in order. Its cost for large central products was not measured: it is one scalar addition for each lane of each run of up to 1,024 terms.

**Test.** `ProductsTest` repeats one product 30,000 times. It gave three different results before.

**Left.** Machines with other vector widths still differ. So may the sites' kernels, whose sums no replay computes again.
