# K4: a score of few values repeats its terms too

Component: accuracy. Status: current.

**Found by** an independent model-run test of [the first fix](2704-K4-repeated-terms-round-one-way.md).

**How it showed.** With one `%*%` in the recipe, a magnified product of centred flags was returned 5.9e-9 from exact arithmetic, under an estimate of 4e-10.

**Cause.** To spare gradients the larger error of repeated terms, every product with a score or a long recipe was taken for a gradient.

**Fix.** A gradient is now known by its history: its loop drives it to zero. `Combine` keeps both sizes of such a product's errors, and the ledger stores both. `RepeatedTerms` takes the smaller only for a cell that the same line had uncancelled in an earlier turn.

**Considered, and not built.** The larger error for all gradients could keep a perturbed run from ever meeting its loop's bound, and would raise the estimates of ill-conditioned fits up to 32 times. A site could count repeated terms, but it tells nothing where a gradient cancels only between sites, which is the usual case.

**What remains.** A loop over unrelated scores, of which an early one does not cancel and a later one does, passes for a fit. No case of that was built. Real fits are argued to be safe, since their runs have different scores, which the sites round anew. That was not measured.

**Cost.** One more matrix in a stored reply, if a cell has cancelled. A gradient that is taken once more after its loop gets the larger error.

**Test.** `test_so_is_one_with_a_score_of_few_values` and `ReplyCodecTest`.
