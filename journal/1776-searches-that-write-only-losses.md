# Searches that write only losses

Component: library. Status: current.

**Problem.** A grid of ten penalties by `cross_validate` is twenty jobs, bins every fold ten times, and leaves fifty models that differ by a hair. Each could then be validated, which is the route to labels in
[1665](1665-what-the-librarys-answers-give-away.md). Stepwise selection among twenty columns would be hundreds of jobs.

| Option | Verdict |
|---|---|
| Loops in the client | The above |
| A list of penalties for `crossfit` | Shares the passes, but still stores every model, and does nothing for columns |
| One procedure that prepares, fits and scores, and writes one loss for each candidate | Chosen. A candidate is a penalty and some rows of the encoding, so the grid and the steps share all but their loops |

The winner is fitted again by the two ordinary jobs, so that its record and its scoring need nothing new. A grid cannot be judged by its AUC: that would have to be blurred, and neighbouring penalties differ by less than the blur.

Results without each lender stay in the client. A job's `sites` is what the logs record and what `least_lenders` judges, and a procedure that left lenders out by itself would pass by both.

**What failed.** The first forward search was refused at its first step. The log loss was two sums, one for each class, so that it could be a masked product. Under a model of one flag, the events' sum has two values,
and a small lender had only a few events with the flag. The fit of that model passes, since it sums the loss once. So does the score now, wherever label and columns lie together.
