package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Changes;

/**
 * The rewrites that a division's rows may have to hide, and which of them bind a set. One that changed nothing but flags binds only the
 * sets that read those flags. It then takes the place of all earlier changes, from which it sets them apart too.
 */
final class Rewrites {
    private final Division division;
    private final List<Changes> ofRows;
    private final List<Changes.OfFlags> ofFlags;

    Rewrites(Division division) {
        this.division = division;
        this.ofRows = division.changes().stream()
                .filter(own -> own.history().isRewritten())
                .toList();
        this.ofFlags =
                division.changes().stream().flatMap(own -> own.later().stream()).toList();
    }

    /** Those of flags alone come last. */
    List<Changes> all() {
        return Stream.concat(ofRows.stream(), ofFlags.stream().map(Changes.OfFlags::changes))
                .toList();
    }

    boolean isOfFlags(Changes rewrite) {
        return !ofRows.contains(rewrite);
    }

    /** For a set that these recipes make, within the division's parts. */
    Binding of(Stream<RowExpr> recipes) {
        Set<String> read = ofFlags.isEmpty()
                ? Set.of()
                : Stream.concat(recipes, division.parts().withoutFolds().recipes().stream())
                        .flatMap(recipe -> RecipeColumn.of(recipe, 0).storedBeneath().stream())
                        .map(column -> Changes.viewBy(column.dataset(), column.declarationIn(division.snapshot())))
                        .collect(Collectors.toSet());
        List<Changes.OfFlags> own = ofFlags.stream()
                .filter(later -> later.flags().stream().anyMatch(read::contains))
                .toList();
        return own.isEmpty()
                ? new Binding(ofRows, 0)
                : new Binding(
                        own.stream().map(Changes.OfFlags::changes).toList(),
                        own.stream().mapToLong(Changes.OfFlags::rows).min().orElseThrow());
    }

    /** @param since a batch that begins before this row is not judged by itself */
    record Binding(List<Changes> rewrites, long since) {
        boolean judges(long batch) {
            return batch == 0 || batch >= since;
        }
    }

    /** A flag's two sides add up to a set that no change of the flag hides, so that set is judged too. */
    Consumer<SummedSet> withoutFlagsToo(Consumer<SummedSet> judge) {
        if (all().stream().allMatch(rewrite -> rewrite.matured().isEmpty())) {
            return judge;
        }
        Map<RowExpr, Boolean> known = new HashMap<>();
        return set -> set.withoutAnyOf(test -> known.computeIfAbsent(test, this::readsOnlyFlags))
                .forEach(judge);
    }

    private boolean readsOnlyFlags(RowExpr test) {
        return RecipeColumn.of(test, 0).storedBeneath().stream()
                .allMatch(
                        column -> OutcomeColumn.of(column, division.snapshot()).isPresent());
    }

    /** Whether no row of that part has ever changed. */
    boolean spare(int part) {
        return division.parts().starts().size() == 1
                && division.changes().stream()
                        .allMatch(own -> own.untouched().stream()
                                .anyMatch(span -> span.contains(division.parts().spanOf(part))));
    }
}
