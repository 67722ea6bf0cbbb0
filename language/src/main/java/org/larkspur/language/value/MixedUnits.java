package org.larkspur.language.value;

import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.catalog.Currencies;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.ColumnsRead;

/** The columns that a run's sites hold in different units, such as euros and crowns. No aggregate may depend on one. */
final class MixedUnits {
    private final Map<DatasetName, Map<Integer, String>> conflicts = new TreeMap<>();

    void note(FederationMap dataset) {
        Map<Integer, String> found = Currencies.conflicts(dataset.schema(), Currencies.of(dataset.holdings()));
        if (!found.isEmpty()) {
            conflicts.put(dataset.dataset(), found);
        }
    }

    Optional<LarkspurException> objectionTo(Fragment fragment) {
        if (conflicts.isEmpty()) {
            return Optional.empty();
        }
        Map<DatasetName, BitSet> read = ColumnsRead.by(fragment.roots());
        return conflicts.keySet().stream()
                .filter(read::containsKey)
                .flatMap(dataset -> read.get(dataset).stream()
                        .filter(conflicts.get(dataset)::containsKey)
                        .mapToObj(column -> Errors.script(
                                "in '" + dataset + "', "
                                        + conflicts.get(dataset).get(column),
                                Currencies.remedy(dataset.name()))))
                .findFirst();
    }
}
