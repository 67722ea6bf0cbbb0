package org.larkspur.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.RowExpr;

/** Remembers the {@link Design}s of recent recipes, since a job's steps bring the same ones. */
public final class Designs {
    /** Columns, and steps of their curves, of some 200 bytes each. */
    private static final int MOST_OBJECTS = 1 << 16;

    private static final Cache<Lineage, Design> KNOWN = Caffeine.newBuilder()
            .maximumWeight(MOST_OBJECTS)
            .<Lineage, Design>weigher((_, design) -> design.cols() + stepsOf(design))
            .executor(Runnable::run)
            .build();

    private Designs() {}

    private static int stepsOf(Design design) {
        List<RowExpr> curves =
                design.columns().stream().map(column -> column.curve().column()).toList();
        return RowExpr.inputsFirst(curves).size();
    }

    public static Design of(RowExpr value) {
        return KNOWN.get(value.lineage(), _ -> Design.of(value));
    }
}
