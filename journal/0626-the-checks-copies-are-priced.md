# The accuracy check's copies of a masked product are priced

Component: joins. Status: current.

Bug P6.

**How it showed.** `t(log(Z)) %*% y` was priced at 2.1 MB of masked rows, and sent 10.6 MB.

**Cause.** The check's perturbed runs and probes ask for the table with its rows rounded otherwise. Each is another masked product, and only the script's own was counted.

**Fix.** `CheckedCopies` counts them, for `explain` and for the refusal that names the cost of opting in. It shares with the check the test of which steps round.
The runs that the check adds after a close call or an ill-conditioned result depend on the rows, which `explain` does not read, and are not in the price.
A constant of over 12 digits is taken to be computed, so a price can be too high.

**Tests.** `MaskedPriceTest` holds the price to what fifteen scripts ask for, exactly. `core/test_partners.py` holds one to the boundary logs.

**Cost.** Nothing.
