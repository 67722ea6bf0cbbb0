package org.larkspur.site.scan;

import java.util.Optional;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.filter.FilterCounts;
import org.larkspur.kernels.scan.PanelRows;
import org.larkspur.site.memory.CohortName;

/** How one pass knows its cohort's rows: they are all the rows, or are in the cache, or are surveyed on the way. */
public final class Membership {
    private final CohortCache cache;
    private final Optional<CohortCache.Entry> entry;
    private final Optional<CohortSurvey> survey;
    private final Optional<PassResult> known;

    private Membership(
            CohortCache cache,
            Optional<CohortCache.Entry> entry,
            Optional<CohortSurvey> survey,
            Optional<PassResult> known) {
        this.cache = cache;
        this.entry = entry;
        this.survey = survey;
        this.known = known;
    }

    public static Membership of(Request request, Cohort cohort, CohortName name, CohortCache cache) {
        if (cohort.filters().isEmpty()) {
            PassResult pass = PassResult.of(
                    FilterCounts.unfiltered(name.shard().rows(name.rows())), request.rules(), name.shard());
            return new Membership(cache, Optional.empty(), Optional.empty(), Optional.of(pass));
        }
        Optional<CohortCache.Entry> cached = keeps(cohort) ? Optional.empty() : cache.use(name, request.rules());
        if (cached.isPresent()) {
            return new Membership(
                    cache, cached, Optional.empty(), Optional.of(cached.get().pass()));
        }
        Optional<CohortCache.Entry> fresh = cache.start(name, request.rules());
        try {
            CohortSurvey survey = new CohortSurvey(request, cohort, fresh.map(CohortCache.Entry::bits));
            return new Membership(cache, fresh, Optional.of(survey), Optional.empty());
        } catch (RuntimeException | Error e) {
            fresh.ifPresent(cache::release);
            throw e;
        }
    }

    /** Filters that keep a value must run even if their rows are known. */
    private static boolean keeps(Cohort cohort) {
        for (RowExpr node : RowExpr.inputsFirst(cohort.filters())) {
            if (node.op() instanceof RowOp.Keep) {
                return true;
            }
        }
        return false;
    }

    Optional<CohortSurvey> survey() {
        return survey;
    }

    /** What an earlier pass showed. */
    Optional<PassResult> known() {
        return known;
    }

    /** Sets the bits of a tile of so many rows. Only for a cohort that is {@link #known}. */
    void bitsOf(int firstWord, int length, long[] bits) {
        for (int word = 0; word < Tile.WORDS; word++) {
            bits[word] = entry.isPresent() ? entry.get().bits()[firstWord + word] : PanelRows.allOf(word, length);
        }
    }

    /** What this pass showed, once every accumulator has finished. Only a whole pass is remembered. */
    PassResult conclude(boolean whole) {
        if (known.isPresent()) {
            return known.get();
        }
        PassResult pass = survey.orElseThrow().pass();
        if (whole) {
            entry.ifPresent(filled -> cache.complete(filled, pass));
        }
        return pass;
    }

    public void release() {
        entry.ifPresent(cache::release);
    }
}
