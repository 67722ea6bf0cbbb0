# Promises that changed

Component: testing. Status: current.

A check of promises is only as good as its list. This compares the manual with that of `df4cd4cb`.

## No longer promised, or narrower

| Id | Before | Now |
|---|---|---|
| D15 | A job that gets on, or waits for the sites, outlives any number of leaders | One that only waits fails after 100 |
| D29 | In the end no site holds an old version | It keeps two, unless `kept_versions` is 0 |
| D12 | A job's versions were current while it ran | Not a repeat's, which also fails if one is lost |
| D23 | Each block is checked as it is read | What a job reads is, and the rest in the background |
| D59, D58, B1 | Binned counts are exact | The library blurs a validation's counts, AUC and KS by up to 11 rows' worth, within its stated bounds |
| D45 | A site tells only its catalog, state, codes and cleared cells | A check's duration may tell that some row is infinite or at a clamp's bound |
| D34 | 32 perturbed runs for a short script whose runs parted | Eight for plain conjugate gradient |
| D5, D61 | Nobody sees another's job | An operator sees its state, times and memory |
| D30 | Jobs with no room wait their turn | Running jobs may also be suspended, and a low priority may wait without end |

H1 has left the known issues, but a job that kills its leaders still gets over 20 tries. That is now a limitation.

## New

| Page | Promise |
|---|---|
| ledger | A lone coordinator loses nothing with any one file (widens D24) |
| recovery | No job waits for memory while it holds any. A suspended job keeps its attempt and versions, and fails on time if its site is lost |
| recovery | Jobs that wait for a missing site give up memory and places, so D10 has lost its two exceptions |
| access | Tokens expire. A provider vouches only for its listed names. One that is down gives 503, after an hour |
| access | An operator gets no other's script, arguments, plan, error or result. Changes are logged, and priorities outlive a leader |
| access | A revoked certificate is shut out: by a coordinator in seconds, by a site at its next start. No node starts with a damaged list |
| publishing | An append is atomic, may be run twice, and gives the version that a whole publication would (D67, now built) |
| api, security | A repeat has its first run's versions, under today's policy. An old version serves only repeats (D67) |
| publishing | Cells are compressed without loss. With `kept_versions` at 0, old cells are gone three minutes after their last job |
| security | The library denies rare values and pairs, and the same call gets the same blur |
| loops | Intercepts, clamps and held-out losses may run ahead (widens D64) |
