# LK31: the loans of a withdrawn export counted as never served

Component: store. Status: current.

**Found by** an independent model-run test. February was served and withdrawn. It came again together with March, less one loan, and two means of February gave that loan. It needed no erasure.

**Cause.** The table of classes takes an arrival whose key was last served for another loan under that key. After going back, February's keys were last served, and arrived. That line is older than this round.

**Fix.** Only an arrival whose key the last version has is another loan. Any other has come back, and keeps its class.

**Test.** `RollingBookTest.theLoansOfAWithdrawnExportAreNotNewWhenTheyComeAgain`.

**Cost.** Different loans under the keys of a withdrawn export give no cover either.
