package org.larkspur.planner.masked;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ByteSize;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.SiteGroups;

/** Words the refusal of an aggregate that needs two sites' values in one row, with the price of allowing it. */
public final class CrossSiteRefusal {
    private static final String WHAT_RUNS =
            "Column statistics of joined data do run, and so does any model whose columns and label are all on one side.";

    private static final String LABEL =
            "A logit or a Poisson model on one side's columns can use the other side's label if that only multiplies the score s or the columns, as in log(1 + exp(s)) - y * s, and if weights and filters are on the columns' side.";

    private static final String JOINED =
            "Of a logit on the lenders' and one partner's columns only the gradient runs, t(X) %*% (weight * (sigmoid(X %*% w) - y)), with the lenders' label, weight and filters. For standard errors call fitLogit, and to validate it joinedWaves.";
    private static final String FOLDS =
            "Folds lie at the sites of the dataset that is named in fold(k, seed, X), like one of its columns.";

    private CrossSiteRefusal() {}

    /** @param products all that the script would need, as far as that is known */
    public static LarkspurException forWantOfOptIn(
            Fragment fragment, Map<Fragment.Moments, MaskedProduct> products, SiteGroups groups) {
        MaskedTraffic traffic = new MaskedTraffic();
        products.forEach(
                (table, product) -> traffic.add(product, CheckedCopies.of(table, CheckedCopies.MOST_PERTURBED_RUNS)));
        List<SiteId> holdouts = products.values().stream()
                .flatMap(product -> product.holdouts(groups.optIns()).stream())
                .distinct()
                .toList();
        return refusal(
                fragment,
                groups,
                "It would run if %s opted in to masked exchange, at a cost of %s between the sites, or %s, once for each data version"
                        .formatted(
                                SiteGroups.describe(holdouts),
                                new ByteSize(traffic.bytes()),
                                time(traffic.seconds(_ -> SiteRates.ASSUMED))),
                WHAT_RUNS + " A local cluster opts in with --allow-masked-joins.");
    }

    /** @param sums all that the script would need, as far as that is known */
    public static LarkspurException forWantOfADealer(Fragment fragment, List<JoinedSum> sums, SiteGroups groups) {
        JoinedTally tally = new JoinedTally();
        tally.addGradient(sums.getFirst());
        MaskedTraffic first = new MaskedTraffic();
        tally.addTo(first, 1, groups.optIns());
        MaskedTraffic two = new MaskedTraffic();
        tally.addTo(two, 2, groups.optIns());
        List<SiteId> holdouts = sums.stream()
                .flatMap(sum -> sum.holdouts(groups.optIns()).stream())
                .distinct()
                .toList();
        return refusal(
                fragment,
                groups,
                "It would run if %s opted in to masked exchange and named a dealer that the other side names too, at a cost of %s between the sites and the dealer, or %s, for the first gradient, and %s for each further one"
                        .formatted(
                                SiteGroups.describe(holdouts),
                                new ByteSize(first.bytes()),
                                time(first.seconds(_ -> SiteRates.ASSUMED)),
                                new ByteSize(two.bytes() - first.bytes())),
                "Each owner's policy must name the other side under 'masked_joins_with' and the dealer under 'dealers', and its configuration must list both under 'partners'. A new local cluster does all that with --allow-masked-joins. "
                        + WHAT_RUNS);
    }

    /** @param what this logistic gradient has, and a joined sum cannot */
    public static LarkspurException beyondJoining(Fragment fragment, String what, SiteGroups groups) {
        return refusal(
                fragment,
                groups,
                "Opting in to masked exchange would not help, since a logit on joined columns cannot have " + what,
                JOINED);
    }

    /** For what is not linear in each site's columns, such as a probit score of joined data. */
    public static LarkspurException notLinear(Fragment fragment, SiteGroups groups) {
        long bytes = groups.of(fragment.cohort().base()).rows() * MaskedTraffic.CELL_BYTES;
        return refusal(
                fragment,
                groups,
                "Opting in to masked exchange would not help, since %s is not linear in each site's columns. It would cost at least %s, or %s, for each evaluation, and so in every iteration of a loop"
                        .formatted(
                                culprit(fragment, groups),
                                new ByteSize(bytes),
                                time(bytes / SiteRates.ASSUMED.linkBytesPerSecond())),
                WHAT_RUNS
                        + " Where the sites opt in to masked exchange, linear regression and PCA run on the joined columns. "
                        + JOINED + " "
                        + LABEL);
    }

    /** For what is linear, but is no product of two sites' operands. */
    public static LarkspurException beyondMasking(Fragment fragment, SiteGroups groups) {
        return refusal(
                fragment,
                groups,
                "Opting in to masked exchange would not help. A masked product joins one partner with one other holder, under weights and filters that do not depend on the model, and has a limit on its width",
                WHAT_RUNS + " With a weight or a filter, join only one partner, of at most 62 columns. " + LABEL);
    }

    private static LarkspurException refusal(Fragment fragment, SiteGroups groups, String price, String hint) {
        String operator = switch (fragment) {
            case Fragment.Sums _ -> "sum";
            case Fragment.Extremes _ -> "minimum or maximum";
            case Fragment.LogitFit _ -> "fit";
            case Fragment.Groups _ -> "list of groups";
            case Fragment.Cross _,
                    Fragment.Moments _,
                    Fragment.KeptGramProduct _,
                    Fragment.LogisticPath _,
                    Fragment.Curvature _ -> "product (%*%)";
        };
        boolean filtered =
                !fragment.cohort().filters().isEmpty() && groups.together(RowExpr.datasetsOf(fragment.operands()));
        String places = RowExpr.datasetsOf(fragment.roots()).stream()
                .sorted()
                .map(dataset -> "'" + dataset + "' at "
                        + SiteGroups.describe(groups.of(dataset).sites()))
                .collect(Collectors.joining(", "));
        return new LarkspurException(
                ErrorCode.CROSS_SITE_ROWS,
                "this %s%s needs values from different sites in one row: %s. %s"
                        .formatted(operator, filtered ? " over filtered rows" : "", places, price),
                usesFolds(fragment) ? hint + " " + FOLDS : hint);
    }

    private static boolean usesFolds(Fragment fragment) {
        return RowExpr.inputsFirst(fragment.roots()).stream().anyMatch(node -> node.op() instanceof RowOp.RandomFold);
    }

    /** The first function that is applied to values of two sites. */
    private static String culprit(Fragment fragment, SiteGroups groups) {
        for (RowExpr node : RowExpr.inputsFirst(fragment.roots())) {
            if (groups.together(node.datasets())) {
                continue;
            }
            if (node.op() instanceof RowOp.Unary(UnaryOp function) && function != UnaryOp.NEGATE) {
                return "'" + function.name().toLowerCase(Locale.ROOT) + "'";
            } else if (node.op() instanceof RowOp.Binary(BinaryOp function) && function.isLogical()) {
                return "'" + function.symbol() + "'";
            }
        }
        return "this one";
    }

    private static String time(double seconds) {
        return seconds < 7200
                ? String.format(Locale.ROOT, "%.2f s at 1 Gbps", seconds)
                : String.format(Locale.ROOT, "%.0f hours at 1 Gbps", seconds / 3600);
    }
}
