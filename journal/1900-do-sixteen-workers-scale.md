# Do sixteen workers scale?

**The question.** Eight workers reached 60 to 72% of linear on older code ([1403](1403-runs-on-separate-machines.md)). What do 2, 4, 8 and 16 reach now, where does the rest go, and can 16 reach 85%?
One machine cannot say: its workers share cores, caches and memory, have no network between them, and are all equally fast.

**The plan.** One lender of 3 million rows, on workers of 2 cores, with a gateway of 4 and a coordinator of 8 that is 80 ms away. The same sixteen machines then serve as groups of 8, 4 and 2.
Each is timed on a fixed piece of arithmetic, and every answer is compared with NumPy's.
