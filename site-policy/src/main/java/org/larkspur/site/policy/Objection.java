package org.larkspur.site.policy;

import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;

/**
 * Why a sum may not leave.
 *
 * @param column without which this objection would not arise, if there is one
 */
record Objection(Refusal refusal, Optional<StoredColumn> column) {
    static Objection of(Refusal refusal) {
        return new Objection(refusal, Optional.empty());
    }

    /** It is to the last of the columns that these recipes read. */
    static Objection to(Stream<RowExpr> recipes, Refusal refusal) {
        return new Objection(
                refusal,
                recipes.flatMap(recipe -> RecipeColumn.of(recipe, 0).storedBeneath().stream())
                        .max(Comparator.naturalOrder()));
    }
}
