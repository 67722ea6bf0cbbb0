package org.larkspur.coordinator.sums;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.RunningTotal;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.id.SiteId;

/**
 * The sum of the sites' tables of moments. Each site chose its own pivots, so the cells are added as they were sent, and moved to
 * common pivots at the end. Jobs share it, and each may use it once every site has named, to that job, the digest that is in it.
 */
public final class TableSum implements Answer.StandIn {
    /** The numbers that are kept of a site's table, for each of its rows and columns. */
    private static final int MARGINS = 4;

    /** A merge has so many more arrays of a table's size at once, whatever the number of sites. */
    public static final int ARRAYS_OF_A_MERGE = 10;

    private final int rows;
    private final int cols;
    private final boolean symmetric;
    private final double leaningShare;
    private final Map<SiteId, Object> digests = new ConcurrentHashMap<>();
    private final SortedMap<SiteId, TableMargins> margins = new TreeMap<>();
    private final List<LikelySizes> diagonals = new ArrayList<>();

    /** Null before the first table, and after the merge. */
    private RunningTotal running;

    private volatile Combined.Tabled merged;
    private volatile boolean spoilt;

    public TableSum(Fragment.Moments moments) {
        rows = moments.resultRows();
        cols = moments.resultCols();
        symmetric = moments.symmetric();
        leaningShare = LikelySizes.leaningShareOf(moments);
    }

    /** The doubles that it holds for so many sites, at most. */
    public long cellsHeldFor(int sites) {
        return (long) RunningTotal.ARRAYS * rows * cols + (long) MARGINS * sites * (rows + cols);
    }

    /** Of the site's table that is in it. It does not wait for a merge. */
    public Optional<Object> digestOf(SiteId site) {
        return Optional.ofNullable(digests.get(site));
    }

    /** Does nothing if it has a table of that site's already, or {@link #isSpoilt}. */
    public synchronized void add(SiteId site, Object digest, MomentTable table) {
        if (spoilt || digests.containsKey(site)) {
            return;
        }
        if (merged != null) {
            throw new IllegalStateException("the table has been merged without " + site);
        }
        boolean whole = false;
        try {
            running = running == null ? new RunningTotal(rows, cols) : running;
            running.add(table.cells().values());
            margins.put(site, TableMargins.of(table));
            if (symmetric) {
                diagonals.add(LikelySizes.of(table.cells(), margins.get(site).weight()));
            }
            digests.put(site, digest);
            whole = true;
        } finally {
            spoilt = !whole;
        }
    }

    /** Whether a table was added only in part, as when the heap was full. It then takes no other, and is never complete. */
    public boolean isSpoilt() {
        return spoilt;
    }

    public Set<SiteId> sites() {
        return Set.copyOf(digests.keySet());
    }

    public boolean isMerged() {
        return merged != null;
    }

    /**
     * About the pivots of the site with the most weight. No table can be added afterwards. A merge that fails leaves the sum as it was.
     *
     * @param sites all those that the caller asked
     * @param datasetRows at all the sites
     */
    public synchronized Combined.Tabled merged(Set<SiteId> sites, long datasetRows) {
        if (!digests.keySet().equals(sites)) {
            throw new IllegalStateException("a sum over " + digests.keySet() + " was taken for one over " + sites);
        }
        if (merged == null) {
            merged = merge(running.copy(), datasetRows);
            running = null;
            margins.clear();
            diagonals.clear();
        }
        return merged;
    }

    private Combined.Tabled merge(RunningTotal cells, long datasetRows) {
        TableMargins heaviest = margins.values().stream()
                .max(Comparator.comparingDouble(site -> Math.abs(site.weight())))
                .orElseThrow();
        List<Matrix> likely = new ArrayList<>();
        // Weights of zero and one add up to a count of rows, and the sites tell no sizes for them.
        if (symmetric && heaviest.weight() == Math.rint(heaviest.weight())) {
            likely.add(LikelySizes.over(diagonals, Math::max));
        }
        int firstTold = likely.size();
        if (margins.values().stream().anyMatch(site -> site.sizes().isPresent())) {
            double[] told = new double[rows * cols];
            margins.values().forEach(site -> site.addToldSizes(told));
            likely.add(new Matrix(rows, cols, told));
        }
        // A site whose pivot was far off has rounded its cells at that size, which the magnitudes then show.
        double[] gains = new double[rows * cols];
        for (TableMargins site : margins.values()) {
            if (site.moveTo(heaviest, gains)) {
                cells.add(gains);
            }
        }
        Total total = cells.total(likely);
        // A diagonal tells the sizes of balanced columns by itself.
        Total told = symmetric ? new Total(total.sum(), total.magnitudes()) : total.withAllBalances();
        Total repeated = told.ofTermsThatMayRepeat(datasetRows, likely)
                .ofToldTermsThatMayRepeat(datasetRows, likely.subList(firstTold, likely.size()));
        return new Combined.Tabled(
                heaviest.leftPivot(),
                heaviest.rightPivot(),
                symmetric ? repeated.roundedAtLeastAt(LikelySizes.ofLeaningTerms(diagonals, leaningShare)) : repeated);
    }
}
