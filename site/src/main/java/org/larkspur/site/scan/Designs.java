package org.larkspur.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.RowExpr;

/** Remembers the {@link Design}s of recent recipes, since a job's steps bring the same ones. */
public final class Designs {
    private static final int MOST_COLUMNS = 1 << 15;
    private static final Cache<Lineage, Design> KNOWN = Caffeine.newBuilder()
            .maximumWeight(MOST_COLUMNS)
            .<Lineage, Design>weigher((_, design) -> design.cols())
            .executor(Runnable::run)
            .build();

    private Designs() {}

    public static Design of(RowExpr value) {
        return KNOWN.get(value.lineage(), _ -> Design.of(value));
    }
}
