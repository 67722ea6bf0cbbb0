package org.larkspur.language.value;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;

/** Says why two datasets cannot be joined, and whose owners can mend it. The centre knows only each site's count and digest of keys. */
final class KeyMismatch {
    private static final String OTHER_KEYS = "do not have the same keys";
    private static final String LINKING =
            " A partner's dataset can be linked instead, whatever its keys: see \"links\" and \"shares_borrowers_with\" in docs/linking.md.";
    private static final String SAME_BORROWERS = "to publish them for the same borrowers, with a key for each.";

    private KeyMismatch() {}

    /** For rows that were pooled from files, and so belong to no site. */
    static LarkspurException pooled(DatasetName one, DatasetName other, boolean keyed) {
        return error(
                one,
                other,
                keyed ? OTHER_KEYS : "cannot be joined, since some site's file has no column 'key'",
                "Ask their owners " + SAME_BORROWERS);
    }

    static LarkspurException between(FederationMap one, FederationMap other) {
        List<Holding> all = Stream.concat(one.holdings().stream(), other.holdings().stream())
                .toList();
        List<Holding> keyless =
                all.stream().filter(holding -> !holding.hasKeys()).toList();
        List<Holding> ambiguous = all.stream()
                .filter(holding -> holding.keys().equals(KeyDigest.AMBIGUOUS))
                .toList();
        List<Holding> mine = unmatched(one, other);
        List<Holding> theirs = unmatched(other, one);
        String problem;
        String remedy;
        if (!keyless.isEmpty()) {
            problem = "cannot be joined, since a file of %s has no column 'key'".formatted(sitesOf(keyless));
            remedy = "Ask %s %s".formatted(sitesOf(keyless), SAME_BORROWERS);
        } else if (!ambiguous.isEmpty()) {
            problem = "%s: two rows at %s have the same key".formatted(OTHER_KEYS, sitesOf(ambiguous));
            remedy = "Ask %s to publish one row for each borrower.".formatted(sitesOf(ambiguous));
        } else {
            problem = "%s: %s, against %s".formatted(OTHER_KEYS, counts(one, mine), counts(other, theirs));
            remedy = rowsOf(mine) < rowsOf(theirs) ? remedy(mine, theirs) : remedy(theirs, mine);
        }
        boolean isPartners = Collections.disjoint(one.sites(), other.sites());
        return error(one.dataset(), other.dataset(), problem, isPartners ? remedy + LINKING : remedy);
    }

    /** The holdings that may be at fault. If all but one add up to the other dataset, that one is. */
    private static List<Holding> unmatched(FederationMap of, FederationMap other) {
        Optional<Holding> surplus = surplusOf(of, other);
        if (surplus.isPresent() || surplusOf(other, of).isPresent()) {
            return surplus.stream().toList();
        }
        return of.holdings().stream()
                .filter(holding ->
                        other.holdings().stream().noneMatch(twin -> twin.keys().equals(holding.keys())))
                .toList();
    }

    private static Optional<Holding> surplusOf(FederationMap of, FederationMap other) {
        return of.holdings().stream()
                .filter(holding -> other.keys().plus(holding.keys()).equals(of.keys()))
                .findFirst();
    }

    private static String remedy(List<Holding> fewer, List<Holding> more) {
        String behind = sitesOf(fewer);
        String ahead = sitesOf(more);
        long lacking = rowsOf(more) - rowsOf(fewer);
        if (fewer.isEmpty()) {
            return "Have the other dataset published for the borrowers of %s too, or run the job on the other sites."
                    .formatted(ahead);
        } else if (behind.equals(ahead)) {
            return "Ask %s to publish both for the same borrowers. An append must bring the new rows of both."
                    .formatted(ahead);
        } else if (lacking == 0) {
            return "Ask %s and %s to compare their keys, and %s".formatted(ahead, behind, SAME_BORROWERS);
        }
        return String.format(
                Locale.ROOT,
                "Ask %s to add the borrowers that it lacks, which are at least %,d, with 'publish --append', or %s to publish without them. A site cannot publish only a few new rows: see docs/publishing.md.",
                fewer.size() == 1 ? behind : "whichever of " + behind + " is behind",
                lacking,
                more.size() == 1 ? ahead : "whichever site added them");
    }

    /** Such as "'loans' with 300 rows at north, 120 rows at south". */
    private static String counts(FederationMap dataset, List<Holding> holdings) {
        String each = holdings.stream()
                .map(holding -> String.format(Locale.ROOT, "%,d rows at %s", holding.rows(), holding.site()))
                .collect(Collectors.joining(", "));
        return "'%s' with %s".formatted(dataset.dataset(), holdings.isEmpty() ? "none of those keys" : each);
    }

    private static long rowsOf(List<Holding> holdings) {
        return holdings.stream().mapToLong(Holding::rows).sum();
    }

    private static String sitesOf(List<Holding> holdings) {
        return holdings.stream()
                .map(holding -> holding.site().toString())
                .distinct()
                .sorted()
                .collect(Collectors.joining(", "));
    }

    private static LarkspurException error(DatasetName one, DatasetName other, String problem, String remedy) {
        return new LarkspurException(ErrorCode.KEY_MISMATCH, "'%s' and '%s' %s".formatted(one, other, problem), remedy);
    }
}
