package org.larkspur.planner.rewrite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/** Sorts datasets by where their rows are. Those of one group can meet in a row; those of two cannot. */
public final class SiteGroups {
    private final Catalog catalog;
    private final List<FederationMap> groups = new ArrayList<>();
    private final Map<DatasetName, FederationMap> groupOf = new HashMap<>();
    private final Map<DatasetName, Integer> widths = new HashMap<>();
    private final Comparator<DatasetName> widestLast =
            Comparator.<DatasetName>comparingInt(widths::get).thenComparing(Comparator.naturalOrder());

    public SiteGroups(Catalog catalog) {
        this.catalog = catalog;
    }

    /** The map that stands for the dataset's group. It is the same object for all of the group. */
    public FederationMap of(DatasetName dataset) {
        return groupOf.computeIfAbsent(dataset, name -> {
            FederationMap map = catalog.map(name);
            widths.put(name, map.cols());
            return groups.stream().filter(map::liesWith).findFirst().orElseGet(() -> {
                groups.add(map);
                return map;
            });
        });
    }

    public boolean together(Set<DatasetName> datasets) {
        FederationMap first = null;
        for (DatasetName dataset : datasets) {
            FederationMap group = of(dataset);
            if (first != null && group != first) {
                return false;
            }
            first = group;
        }
        return true;
    }

    /** The fragment with the widest dataset that it reads as its base, or nothing if no one site could run it. */
    public Optional<Fragment> localize(Fragment fragment) {
        Set<DatasetName> datasets = RowExpr.datasetsOf(fragment.roots());
        if (!together(datasets)) {
            return Optional.empty();
        }
        Cohort cohort = fragment.cohort();
        DatasetName base = datasets.isEmpty() ? cohort.base() : Collections.max(datasets, widestLast);
        return Optional.of(
                base.equals(cohort.base())
                        ? fragment
                        : fragment.with(new Cohort(base, cohort.filters()), fragment.operands()));
    }

    public Map<SiteId, MaskedTerms> optIns() {
        return catalog.optIns();
    }

    public static String describe(List<SiteId> sites) {
        List<SiteId> sorted = sites.stream().sorted().toList();
        return sorted.size() <= 2
                ? sorted.stream().map(SiteId::name).collect(Collectors.joining(" and "))
                : sorted.size() + " sites (" + sorted.getFirst() + " to " + sorted.getLast() + ")";
    }

    /** The federation map of a value that is made from these datasets: the row ranges of each group that holds some. */
    public List<FederationMap> mapOf(Set<DatasetName> datasets) {
        if (datasets.size() == 1) {
            return List.of(of(datasets.iterator().next()));
        }
        List<FederationMap> maps = new ArrayList<>();
        datasets.stream()
                .sorted()
                .map(this::of)
                .filter(group -> maps.stream().noneMatch(known -> known == group))
                .forEachOrdered(maps::add);
        return maps;
    }

    public List<FederationMap> mapOf(Fragment fragment) {
        Set<DatasetName> datasets = RowExpr.datasetsOf(fragment.roots());
        return mapOf(datasets.isEmpty() ? Set.of(fragment.cohort().base()) : datasets);
    }
}
