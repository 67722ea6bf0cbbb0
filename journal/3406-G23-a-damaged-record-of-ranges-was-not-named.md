# G23: a partner's damaged record of ranges was not named

**Found by** a model's test that flips each bit of the files in `served-ranges`, and cuts them at each byte. No range was forgotten, but the refusal gave only the parser's complaint.

**Fix.** It names the file. **Test.** `ServedRangesTest.aFileThatIsOldCutShortOrFlippedMakesItForgetNoRange`. The same faults in a worker's block file showed nothing (`BlockFileTest`).
