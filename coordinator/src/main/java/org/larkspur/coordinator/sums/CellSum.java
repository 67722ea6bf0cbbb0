package org.larkspur.coordinator.sums;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.larkspur.accuracy.ExactSums;
import org.larkspur.accuracy.RunningTotal;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;

/** The sum of the sites' cells, for one fragment in one try. */
public final class CellSum implements Answer.StandIn {
    /** The doubles that it holds for each cell, at most. */
    public static final int ARRAYS = RunningTotal.ARRAYS + 2;

    private final Fragment fragment;
    private final RunningTotal running;
    private final Set<SiteId> sites = new TreeSet<>();
    private final SortedMap<SiteId, LikelySizes> grams = new TreeMap<>();

    /** Null until a site tells of sums that cancelled. */
    private ExactSums cancelled;

    public CellSum(Fragment fragment) {
        this.fragment = fragment;
        running = new RunningTotal(fragment.resultRows(), fragment.resultCols());
    }

    /** Whether the sites' cells for it are added, and not compared or merged in some other way. */
    public static boolean suits(Fragment fragment) {
        return switch (fragment) {
            case Fragment.Sums _,
                    Fragment.Cross _,
                    Fragment.KeptGramProduct _,
                    Fragment.LogisticPath _,
                    Fragment.Curvature _ -> true;
            case Fragment.Extremes _, Fragment.Groups _, Fragment.LogitFit _, Fragment.Moments _ -> false;
        };
    }

    public synchronized void add(SiteId site, Cells part) {
        if (!sites.add(site)) {
            throw new IllegalStateException(site + " has been added already");
        }
        running.add(part.values().values());
        if (part.cancelled().isPresent()) {
            double[] sizes = part.cancelled().get().values();
            cancelled = cancelled == null ? new ExactSums(sizes.length) : cancelled;
            cancelled.add(sizes);
        }
        if (fragment instanceof Fragment.Cross cross && cross.left().equals(cross.right())) {
            grams.put(site, LikelySizes.of(part.values(), 1));
        }
    }

    public synchronized Set<SiteId> sites() {
        return Set.copyOf(sites);
    }

    public synchronized Total total() {
        return running.total(cancelled());
    }

    /**
     * For {@link Total#ofTermsThatMayRepeat}.
     *
     * @param rows of the dataset, at all its sites
     */
    public synchronized List<Matrix> likelySizes(long rows) {
        double perRow = 1 / Math.sqrt((double) Math.max(1, rows));
        return grams.isEmpty()
                ? cancelled()
                : List.of(LikelySizes.over(grams.values(), (sum, site) -> sum + site * perRow));
    }

    /** The sizes that the sites have told, added up. Empty if none has told any. */
    public synchronized List<Matrix> cancelled() {
        return cancelled == null ? List.of() : List.of(Matrix.row(cancelled.rounded()));
    }
}
