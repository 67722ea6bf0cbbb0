# Real keys in the generator, and joined fits under the promise checker

Component: joins. Status: current.

## Real keys

`generate --keys real` keeps each row's lender and noise, and gives it its person's hidden factors. The default draws exactly what it drew, since the benchmark and the fault harness rest on it.

A person's second loan could lie at any lender. But one repeat doubles a lender's threshold, and the book's one-hot columns are sized for 50 rows at the smallest. So every second loan belongs to a borrower of the largest lender,
which alone has people with two rows. The partner's ranges together have them too.

`--npy` and `--store` are refused with it. Both assume that a partner's rows are the lenders'.

The demo links only the bureau, and openly, since a private match would add about 40 s of CPU (derived). On three busy cores it took 250 s, of which the joined logit's 7 columns took 67. That is one run.

`run --pooled` could guess a link from two datasets with borrowers, but not which one follows which. So it takes `--policy`, the file that `cluster up` takes, and reads only its `links`.

## Faults

The scenario `joined-fits` fits a logit and asks for its waves, under the usual short jobs and loops but without the burst. The dealer's log is checked like a site's, so a mask that served twice would show.

Its first form had two fits for each of the four deaths. All 455 answers were right, the worst to 1.1e-10, and none of 8,678 masked lines came twice. It found nothing to mend but its own audit: no coordinator has an anchor for a dealer's log.
So a dealer could cut its log short unseen, and only the sites' logs would show its calls. That run took 327 s on three busy cores, so now each of two fits outlasts two deaths, in 264 s.

`LinkTest` already stops both sites at every message of a link, in process, and starts them again. It stops them in an orderly way and together, so a kill between two writes of one publication rests on the store's own tests.
