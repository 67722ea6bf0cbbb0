# An approval misses the path of a weighted loss

Component: disclosure. Status: superseded by [5003](5003-an-approval-covers-a-masked-loss.md).

*Superseded by [5003](5003-an-approval-covers-a-masked-loss.md).*

## The problem

With `bench --seed 9801 --approved`, 4 of 80 descents are stepped that run ahead at open sites. The p99 wait goes from 96 s to 155 s.

## Which scripts

Those that select their cohort by a weight and also record the loss:

```
losses[i, 1] = sum((log(1 + exp(z)) - y * z) * inside) / n
gradient = t(X) %*% (miss * inside) / n + reg * beta
```

`bench --rows 12000 --seed 9800 --jobs 8 --iterations 60 --lenders 3 --mix unshared --approved` steps one descent of three, the sixth
job, which is of this style. A site refuses its step 8 as `NOT_ADMITTED`. It then takes 69 round trips, and its answer is right.

The burst of seed 9801 has exactly four such scripts, three of them with signed labels. That is a count of its scripts. They were not
matched one by one with the stepped jobs.

## The cause

This is from reading the code. The refused fragment itself was not decoded.

The loss as written overflows at a large score, and zero times an overflow is NaN. So the rows that only a weight leaves out must keep
to the limit on the score too. When `ModelQuestions.cover` hears such a loss, it makes `forScript` ask for the path over the model as
written: all rows, with the mask as a weight. The guesser's questions still have the mask moved into the cohort.

A job has one `ModelQuestions`, which hears the gradient and the loss. But `PossibleFragments.aheadOf` makes a new one for each
aggregate, and takes examples only from gradients. So the approval holds the path over the cohort, and not the weighted path over all
rows, which is the proof's question.

## Options

1. Let the approval's `ModelQuestions` hear the losses of the same model too. This is the likely cure. It admits a path over more rows
   than the cohort, with terms that an approval does not bind. What a freely chosen limit on the score could tell about the rows
   outside the cohort has to be examined first. Existing approvals would have to be made again to gain from it.
2. Ask over the cohort alone. That is wrong: the job could return numbers where the script gives NaN.
3. Leave it, and list it in the known issues. This was chosen, since it costs only time.

Selecting the rows with `removeEmpty` makes the written cohort the model's own, so that both questions have one shape.
