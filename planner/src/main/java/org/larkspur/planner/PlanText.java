package org.larkspur.planner;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.ByteSize;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.rewrite.SiteGroups;

/** A plan laid out for a terminal. */
final class PlanText {
    private static final String PRICES = "%-14s %11s %11s %11s %7s %10s %9s%n";

    private static final int WIDTH_OF_NAMES = 44;
    private static final String ROW = "%7s  %-11s  %-" + WIDTH_OF_NAMES + "s  %-10s %6s %8s  %s";
    private static final int MOST_ROWS = 24;

    private PlanText() {}

    static Stream<String> onDecompositions(double seconds) {
        return seconds < 0.005
                ? Stream.empty()
                : Stream.of(String.format(
                        Locale.ROOT,
                        "Decompositions at the coordinator take %.2f s of this plan, whatever is chosen.",
                        seconds));
    }

    static String of(
            Plan plan,
            Estimate estimate,
            List<Explanation.Choice> choices,
            List<Explanation.Operator> operators,
            List<String> remarks,
            boolean endedEarly) {
        StringBuilder text = new StringBuilder(listing(operators));
        text.append('\n')
                .append(PRICES.formatted("", "round trips", "from sites", "to sites", "passes", "memory", "seconds"));
        text.append(price("this plan", estimate));
        if (plan.roots().stream().flatMap(PlanNode::subtree).anyMatch(PlanNode.JoinedPass.class::isInstance)) {
            text.append(String.format(
                    Locale.ROOT,
                    "%nIts joined sums send %s under masks, between the sites and their dealers, and take %.2f s on the busiest link.%n",
                    new ByteSize(estimate.maskedBytes()),
                    estimate.maskedSeconds()));
            text.append("That includes the accuracy check's first runs. A close call doubles it, or more.\n");
        } else if (estimate.maskedBytes() > 0) {
            text.append(String.format(
                    Locale.ROOT,
                    "%nIt first builds masked products: %s between the sites, and %.2f s on the busiest link.%n",
                    new ByteSize(estimate.maskedBytes()),
                    estimate.maskedSeconds()));
            text.append(
                    "Each flag that meets a flag or a filter of the other side's adds about two columns to that.\n");
        }
        for (Explanation.Choice choice :
                choices.stream().filter(any -> any.alternatives().size() > 1).toList()) {
            text.append("%nchoice '%s', line %d: %s%n".formatted(choice.name(), choice.line(), choice.subject()));
            choice.alternatives()
                    .forEach(alternative -> text.append(price(
                            (alternative.chosen() ? "  * " : "    ") + alternative.name(), alternative.estimate())));
        }
        remarks.forEach(remark -> text.append('\n').append(remark).append('\n'));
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

    /**
     * For each loop of many round trips, whether it runs ahead or why it does not.
     *
     * @param unproved why no proof covers the descent, if none does
     */
    static Stream<String> onLoops(Plan plan, Optional<DescentChoice> descent, Optional<String> unproved) {
        return plan.loops().stream().flatMap(loop -> {
            String stepped = "The loop in line " + loop.line() + " is stepped, since ";
            if (descent.filter(found -> found.line() == loop.line()).isEmpty()) {
                boolean isLong = loop.subtree()
                        .filter(node -> node instanceof PlanNode.Combine
                                && plan.usages().containsKey(node))
                        .anyMatch(node -> plan.usages().get(node).times() >= DescentChoice.FEWEST_TURNS);
                return Stream.of(stepped + "only a script's one logistic descent can run ahead.")
                        .filter(_ -> isLong && plan.forcing().leavesThePlanOpen());
            }
            return unproved.map(reason -> Stream.of(stepped + reason + "."))
                    .orElseGet(() -> Stream.of(
                                    "The loop in line " + loop.line()
                                            + " runs ahead. If its error cannot be proven to be within the tolerance, it is stepped as listed above.")
                            .filter(_ -> descent.get().runsAhead()));
        });
    }

    /** One row for each line and place, or if that is still too long, for each loop and each stretch between loops. */
    private static String listing(List<Explanation.Operator> operators) {
        Collection<List<Explanation.Operator>> rows = folded(operators, line -> line);
        if (rows.size() > MOST_ROWS) {
            rows = folded(operators, stretches(operators)::floor);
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

    /** The first lines of the script, of each loop, and of what follows each loop. */
    private static NavigableSet<Integer> stretches(List<Explanation.Operator> operators) {
        NavigableMap<Integer, Long> times = new TreeMap<>();
        operators.forEach(operator -> times.merge(operator.line(), operator.times(), Math::max));
        NavigableSet<Integer> firsts = new TreeSet<>(Set.of(0));
        operators.stream().filter(PlanText::isLoop).forEach(loop -> {
            firsts.add(loop.line());
            times.tailMap(loop.line(), false).keySet().stream()
                    .filter(line -> times.get(line) <= 1)
                    .findFirst()
                    .ifPresent(firsts::add);
        });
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
            String all = "... (%d operators)".formatted(operators.size());
            names = names.substring(0, names.lastIndexOf(' ', WIDTH_OF_NAMES - all.length() - 1) + 1) + all;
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
