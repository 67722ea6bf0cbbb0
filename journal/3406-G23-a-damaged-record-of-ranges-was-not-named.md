# G23: a partner's damaged record of ranges was believed, or not named

Component: joins. Status: record.

**Found by** a model's test that flips each bit of the files in `served-ranges`, and cuts them at each byte. A refusal gave only the parser's complaint. And one bit turned the end 400 into 420, which then counted as served, 20 rows from a real end.

**Fix.** It names the file, and judges an end anew unless both copies have it. **Test.** `ServedRangesTest.aFileThatIsOldCutShortOrFlippedMakesItForgetNoRange`. The same faults in a worker's block file showed nothing (`BlockFileTest`).
