package org.larkspur.planner;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.larkspur.algebra.ByteSize;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.rewrite.SiteGroups;

/** A plan laid out for a terminal. */
final class PlanText {
    private static final String PRICES = "%-14s %11s %11s %11s %7s %10s %9s%n";

    private PlanText() {}

    static String of(Plan plan, List<Explanation.Operator> operators, List<String> warnings, boolean endedEarly) {
        StringBuilder text = new StringBuilder(listing(operators));
        text.append('\n')
                .append(PRICES.formatted("", "round trips", "from sites", "to sites", "passes", "memory", "seconds"));
        text.append(price("this plan", plan.estimate()));
        if (plan.estimate().maskedBytes() > 0) {
            text.append(String.format(
                    Locale.ROOT,
                    "%nIt first builds masked products: %s between the sites, and %.2f s on the busiest link.%n",
                    new ByteSize(plan.estimate().maskedBytes()),
                    plan.estimate().maskedSeconds()));
            text.append(String.format(
                    Locale.ROOT,
                    "If flags, filters or sparse columns need a secret count, that adds at most %s and %.2f s.%n",
                    new ByteSize(plan.estimate().mostCountBytes()),
                    plan.estimate().mostCountSeconds()));
        }
        for (Explanation.Choice choice : plan.choices()) {
            text.append("%nchoice '%s', line %d: %s%n".formatted(choice.name(), choice.line(), choice.subject()));
            choice.alternatives()
                    .forEach(alternative -> text.append(price(
                            (alternative.chosen() ? "  * " : "    ") + alternative.name(), alternative.estimate())));
        }
        warnings.forEach(warning -> text.append('\n').append(warning).append('\n'));
        if (!plan.guessedSizes().isEmpty()) {
            text.append(
                    "%nThe data decides a size or a count in line %s. It is guessed here, and the plan is revised once it is known.%n"
                            .formatted(plan.guessedSizes().stream()
                                    .map(String::valueOf)
                                    .collect(Collectors.joining(", "))));
        }
        if (endedEarly) {
            text.append("\nThe rest of the script depends on the data, and is planned as it runs.\n");
        }
        return text.toString();
    }

    private static String listing(List<Explanation.Operator> operators) {
        StringBuilder text = new StringBuilder(
                "%4s  %-12s %-30s %-12s %6s  %s%n".formatted("line", "place", "operator", "shape", "times", "sites"));
        for (Explanation.Operator operator : operators) {
            String sites = SiteGroups.describe(
                    operator.sites().stream().map(SiteId::new).toList());
            String row = "%4d  %-12s %-30s %-12s %6d  %s"
                    .formatted(
                            operator.line(),
                            operator.place(),
                            operator.name(),
                            operator.shape(),
                            operator.times(),
                            sites);
            text.append(row.stripTrailing()).append('\n');
        }
        return text.toString();
    }

    private static String price(String name, Estimate estimate) {
        return PRICES.formatted(
                name,
                estimate.roundTrips(),
                new ByteSize(estimate.bytesFromSites()),
                new ByteSize(estimate.bytesToSites()),
                estimate.passes(),
                new ByteSize(estimate.memoryBytes()),
                String.format(Locale.ROOT, "%.2f", estimate.seconds()));
    }
}
