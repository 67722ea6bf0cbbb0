package org.larkspur.planner;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Speculation;
import org.larkspur.planner.kept.MaterializationPolicy;
import org.larkspur.planner.loops.LoopPolicy;
import org.larkspur.planner.physical.GramPlace;
import org.larkspur.planner.rewrite.Stage;

/**
 * The alternatives that the planner has been told to take, whatever they cost.
 *
 * @param naive whether each aggregate takes a round trip of its own
 * @param stages those whose rewrites the plan may use
 */
public record Forcing(
        Optional<GramPlace> gram,
        Optional<MaterializationPolicy> rows,
        Optional<LoopPolicy> loops,
        boolean naive,
        Set<Stage> stages) {
    public static final Forcing NONE =
            new Forcing(Optional.empty(), Optional.empty(), Optional.empty(), false, Set.of(Stage.values()));

    static final String GRAM = "gram";
    static final String ROWS = "rows";
    static final String LOOPS = "loops";

    /** Pushes each aggregate down as it was written, in a round trip of its own, and keeps every named vector. */
    private static final Forcing NAIVE = new Forcing(
            Optional.of(GramPlace.SCAN), Optional.of(MaterializationPolicy.KEEP_ALL), Optional.empty(), true, Set.of());

    public static Forcing parse(Map<String, String> alternatives) {
        Optional<GramPlace> gram = Optional.empty();
        Optional<MaterializationPolicy> rows = Optional.empty();
        Optional<LoopPolicy> loops = Optional.empty();
        boolean naive = false;
        for (Map.Entry<String, String> forced : alternatives.entrySet()) {
            String option = forced.getValue().toUpperCase(Locale.ROOT);
            switch (forced.getKey() + "=" + forced.getValue()) {
                case "gram=scan", "gram=sites", "gram=centre" -> gram = Optional.of(GramPlace.valueOf(option));
                case "rows=fuse", "rows=keep", "rows=recompute" ->
                    rows = Optional.of(MaterializationPolicy.valueOf(option));
                case "planner=naive" -> naive = true;
                case "loops=step", "loops=predict" -> loops = Optional.of(LoopPolicy.valueOf(option));
                default ->
                    throw new LarkspurException(
                            ErrorCode.SCRIPT_ERROR,
                            "that is not an alternative that can be forced",
                            "The alternatives are gram=scan|sites|centre, rows=fuse|keep|recompute, loops=step|predict and planner=naive.");
            }
        }
        return naive ? NAIVE : new Forcing(gram, rows, loops, false, NONE.stages);
    }

    /** The scan stage goes with the logical one, since approvals cover it only beside that. */
    Forcing without(Stage stage) {
        Set<Stage> left = new HashSet<>(stages);
        left.removeAll(stage == Stage.LOGICAL ? Set.of(stage, Stage.SCAN) : Set.of(stage));
        return new Forcing(gram, rows, loops, naive, left);
    }

    /** Keeps to the script's own order of operations. */
    public Forcing asWritten() {
        return new Forcing(Optional.of(GramPlace.SCAN), Optional.of(MaterializationPolicy.KEEP), loops, false, stages);
    }

    public boolean leavesThePlanOpen() {
        return gram.isEmpty() && rows.isEmpty();
    }

    /** A warning for each forced alternative that no choice offers, unless it is what happens where there is no choice. */
    List<String> unmetBy(List<Explanation.Choice> choices) {
        Set<String> offered = choices.stream()
                .flatMap(choice -> choice.alternatives().stream())
                .map(Explanation.Alternative::name)
                .collect(Collectors.toSet());
        return Stream.of(gram, rows)
                .flatMap(Optional::stream)
                .map(option -> option.name().toLowerCase(Locale.ROOT))
                .filter(option -> !offered.contains(option))
                .flatMap(option -> Stream.ofNullable(
                        switch (option) {
                            case "sites" ->
                                "gram=sites cannot apply: no repeated aggregate is a product with one dataset's X'X.";
                            case "centre" -> "gram=centre cannot apply: no repeated aggregate follows from an X'X.";
                            case "fuse" ->
                                "rows=fuse cannot apply: no row-length value is a sum of products with the same columns.";
                            case "keep" ->
                                "rows=keep cannot apply: no row-length value is carried from one round trip to another.";
                            default -> null;
                        }))
                .toList();
    }

    Speculation speculation() {
        return naive ? Speculation.OFF : Speculation.ON;
    }
}
