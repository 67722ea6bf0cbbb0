package org.larkspur.planner;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.larkspur.algebra.ByteSize;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.rewrite.SiteGroups;

/** A plan laid out for a terminal. */
final class PlanText {
    private static final String PRICES = "%-14s %11s %11s %11s %7s %10s %9s%n";

    private static final int WIDTH_OF_NAMES = 44;
    private static final String ROW = "%7s  %-11s  %-" + WIDTH_OF_NAMES + "s  %-10s %6s %8s  %s";
    private static final int MOST_ROWS = 24;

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

    /** One row for each line and place, or if that is still too long, for each stretch of lines that repeat or do not. */
    private static String listing(List<Explanation.Operator> operators) {
        Collection<List<Explanation.Operator>> rows = folded(operators, line -> line);
        if (rows.size() > MOST_ROWS) {
            rows = folded(operators, stretches(operators)::get);
        }
        StringBuilder text = new StringBuilder(
                        ROW.formatted("line", "place", "operators", "shape", "times", "seconds", "sites"))
                .append('\n');
        rows.forEach(row -> text.append(row(row).stripTrailing()).append('\n'));
        return text.toString();
    }

    private static Collection<List<Explanation.Operator>> folded(
            List<Explanation.Operator> operators, Function<Integer, Integer> part) {
        return operators.stream()
                .collect(Collectors.groupingBy(
                        operator -> isLoop(operator)
                                ? operator.id()
                                : List.of(part.apply(operator.line()), operator.place()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
    }

    /** For each line, the first line of its stretch. */
    private static Map<Integer, Integer> stretches(List<Explanation.Operator> operators) {
        Map<Integer, Boolean> repeats = new TreeMap<>();
        // A value from before a loop is computed in each of its passes, so only central operators and combines tell.
        operators.forEach(operator -> repeats.merge(
                operator.line(), operator.times() > 1 && !operator.shape().startsWith("n x"), Boolean::logicalOr));
        Map<Integer, Integer> firsts = new HashMap<>();
        int first = operators.getFirst().line();
        for (Map.Entry<Integer, Boolean> line : repeats.entrySet()) {
            boolean hasOnlyRows = operators.stream()
                    .allMatch(operator ->
                            operator.line() != line.getKey() || operator.shape().startsWith("n x"));
            first = hasOnlyRows || line.getValue().equals(repeats.get(first)) ? first : line.getKey();
            firsts.put(line.getKey(), first);
        }
        return firsts;
    }

    private static boolean isLoop(Explanation.Operator operator) {
        return operator.shape().isEmpty();
    }

    private static String row(List<Explanation.Operator> operators) {
        Explanation.Operator first = operators.getFirst();
        Explanation.Operator last = operators.getLast();
        String names =
                operators.stream().map(Explanation.Operator::name).distinct().collect(Collectors.joining(", "));
        if (names.length() > WIDTH_OF_NAMES) {
            names = "%d operators, up to %s".formatted(operators.size(), last.name());
        }
        double seconds = operators.stream()
                .mapToDouble(operator -> operator.estimate().seconds())
                .sum();
        return ROW.formatted(
                first.line() == last.line() ? first.line() : first.line() + "-" + last.line(),
                first.place(),
                names,
                last.shape(),
                operators.stream().mapToLong(Explanation.Operator::times).max().orElseThrow(),
                seconds < 0.005 ? "" : String.format(Locale.ROOT, "%.2f", seconds),
                SiteGroups.describe(operators.stream()
                        .flatMap(operator -> operator.sites().stream())
                        .distinct()
                        .map(SiteId::new)
                        .toList()));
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
