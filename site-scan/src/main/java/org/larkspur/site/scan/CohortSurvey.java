package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.Optional;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.gate.Rules;
import org.larkspur.gate.filter.FilterCounts;
import org.larkspur.kernels.scan.PanelRows;
import org.larkspur.site.memory.Shard;

/** Finds a cohort's rows in the same pass that uses them, and counts what rule 5 asks about its filters. */
final class CohortSurvey {
    private final Rules rules;
    private final Shard shard;
    private final long rows;
    private final RowProgram program;
    private final Optional<long[]> bitmap;
    private final long[] taken;
    private long members;

    /** @param bitmap where to record the rows for later passes */
    CohortSurvey(Request request, Cohort cohort, Optional<long[]> bitmap) {
        this.rules = request.rules();
        this.shard = request.shard();
        this.rows = shard.rows(request.table(cohort.base()).rows());
        this.program = RowProgram.compile(request, Cohort.allOf(cohort.base()), cohort.filters());
        this.bitmap = bitmap;
        this.taken = new long[cohort.filters().size()];
    }

    RowProgram program() {
        return program;
    }

    /** Call it once every accumulator has finished. */
    PassResult pass() {
        return PassResult.of(
                new FilterCounts(rows, members, Arrays.stream(taken).boxed().toList(), program.tallies()),
                rules,
                shard);
    }

    /** One thread's share of the survey. */
    final class Surveyor {
        private final RowProgram.Frame frame = program.newFrame();
        private final long[] takenHere = new long[taken.length];
        private long membersHere;

        /** Sets the bits of the cohort's rows, given a tile of all the rows. */
        void survey(Tile all, int firstWord, long[] bits) {
            frame.run(all);
            for (int word = 0; word < Tile.WORDS; word++) {
                long passing = PanelRows.allOf(word, all.count());
                for (int filter = 0; filter < takenHere.length; filter++) {
                    long passes = nonZero(frame.values(filter), word) & PanelRows.allOf(word, all.count());
                    takenHere[filter] += Long.bitCount(passes);
                    passing &= passes;
                }
                bits[word] = passing;
                membersHere += Long.bitCount(passing);
            }
            bitmap.ifPresent(words -> System.arraycopy(bits, 0, words, firstWord, Tile.WORDS));
        }

        void finish() {
            frame.finish();
            members += membersHere;
            Arrays.setAll(taken, filter -> taken[filter] + takenHere[filter]);
        }

        private static long nonZero(double[] values, int word) {
            long bits = 0;
            for (int bit = 0; bit < Long.SIZE; bit++) {
                bits |= (values[word * Long.SIZE + bit] != 0 ? 1L : 0L) << bit;
            }
            return bits;
        }
    }
}
