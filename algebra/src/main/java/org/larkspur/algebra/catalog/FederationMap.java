package org.larkspur.algebra.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/** One dataset's row ranges, in key order. */
public record FederationMap(DatasetName dataset, List<Holding> holdings) {
    public FederationMap {
        holdings = holdings.stream()
                .sorted(Comparator.comparingDouble(Holding::meanKey)
                        .thenComparingLong(Holding::meanKeyRest)
                        .thenComparing(Holding::site))
                .toList();
    }

    public Schema schema() {
        return holdings.getFirst().schema();
    }

    /** The columns whose numbers are elapsed days. */
    public List<String> durations() {
        return schema().names().stream()
                .filter(name -> Currencies.DURATION.equals(
                        holdings.getFirst().currencies().get(name)))
                .toList();
    }

    /** Whether it can be joined to another dataset. */
    public boolean hasKeys() {
        for (int i = 0; i < holdings.size(); i++) {
            if (!holdings.get(i).hasKeys()) {
                return false;
            }
        }
        return true;
    }

    public int cols() {
        return schema().size();
    }

    public long rows() {
        long rows = 0;
        for (int i = 0; i < holdings.size(); i++) {
            rows += holdings.get(i).rows();
        }
        return rows;
    }

    public List<SiteId> sites() {
        return holdings.stream().map(Holding::site).toList();
    }

    /** The position, from 0, of a site's first row. */
    public long firstRowAt(SiteId site) {
        return holdings.stream()
                .takeWhile(holding -> !holding.site().equals(site))
                .mapToLong(Holding::rows)
                .sum();
    }

    /** The sites whose whole ranges make up the rows from one position up to another, or none if no sites' do. */
    public List<SiteId> sitesSpanning(long from, long to) {
        List<SiteId> sites = new ArrayList<>();
        long first = 0;
        long spanned = 0;
        for (Holding holding : holdings) {
            if (first >= from && first + holding.rows() <= to) {
                sites.add(holding.site());
                spanned += holding.rows();
            }
            first += holding.rows();
        }
        return spanned == to - from ? sites : List.of();
    }

    /** Whether the two datasets describe the same borrowers, wherever they are held. */
    public boolean hasKeysOf(FederationMap other) {
        return dataset.equals(other.dataset)
                || (hasKeys()
                        && rows() == other.rows()
                        && (liesWith(other) || keys().equals(other.keys()) || follows(other) || other.follows(this)));
    }

    /** Whether one site holds it, with a linked range for each of the other's holdings. */
    private boolean follows(FederationMap other) {
        Holding host = holdings.getFirst();
        return holdings.size() == 1
                && host.links().size() == other.holdings.size()
                && other.holdings.stream()
                        .allMatch(lender -> host.linkOf(lender.site())
                                .filter(range -> range.keys().equals(lender.keys()))
                                .isPresent());
    }

    /** For a dataset at one site: where the rows of each of another dataset's holdings lie in it. The two must have the same keys. */
    public List<RowAlignment> alignmentsOf(FederationMap callers) {
        boolean linked = follows(callers);
        return callers.holdings.stream()
                .<RowAlignment>map(caller -> linked
                        ? holdings.getFirst().linkOf(caller.site()).orElseThrow()
                        : new RowAlignment.ByKeys(caller.site(), callers.firstRowAt(caller.site()), caller.rows()))
                .toList();
    }

    /** Whether each borrower's rows of the two datasets are at one site. */
    public boolean liesWith(FederationMap other) {
        if (holdings.size() != other.holdings.size()) {
            return false;
        }
        for (int i = 0; i < holdings.size(); i++) {
            Holding mine = holdings.get(i);
            Holding theirs = other.holdings.get(i);
            if (!mine.site().equals(theirs.site()) || !mine.keys().equals(theirs.keys())) {
                return false;
            }
        }
        return true;
    }

    public KeyDigest keys() {
        return holdings.stream().map(Holding::keys).reduce(KeyDigest.EMPTY, KeyDigest::plus);
    }
}
