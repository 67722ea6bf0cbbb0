package org.larkspur.planner;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Speculation;
import org.larkspur.planner.cost.GramPlace;
import org.larkspur.planner.rewrite.MaterializationPolicy;

/** The alternatives that the planner has been told to take, whatever they cost. */
public record Forcing(
        Optional<GramPlace> gram,
        Optional<MaterializationPolicy> rows,
        Optional<LoopStrategy> loops,
        boolean naive,
        Set<Deoptimization> deoptimizations) {
    public static final Forcing NONE =
            new Forcing(Optional.empty(), Optional.empty(), Optional.empty(), false, Set.of());

    static final String GRAM = "gram";
    static final String ROWS = "rows";

    /** Pushes each aggregate down as it was written, in a round trip of its own, and keeps every named vector. */
    private static final Forcing NAIVE = new Forcing(
            Optional.of(GramPlace.SCAN),
            Optional.of(MaterializationPolicy.KEEP_ALL),
            Optional.of(LoopStrategy.STEP),
            true,
            Set.of(Deoptimization.KEEP_MASKS, Deoptimization.KEEP_OPERANDS));

    public static Forcing parse(Map<String, String> alternatives) {
        Optional<GramPlace> gram = Optional.empty();
        Optional<MaterializationPolicy> rows = Optional.empty();
        Optional<LoopStrategy> loops = Optional.empty();
        boolean naive = false;
        for (Map.Entry<String, String> forced : alternatives.entrySet()) {
            switch (forced.getKey() + "=" + forced.getValue()) {
                case "gram=scan" -> gram = Optional.of(GramPlace.SCAN);
                case "gram=sites" -> gram = Optional.of(GramPlace.SITES);
                case "gram=centre" -> gram = Optional.of(GramPlace.CENTRE);
                case "rows=recompute" -> rows = Optional.of(MaterializationPolicy.RECOMPUTE);
                case "rows=fuse" -> rows = Optional.of(MaterializationPolicy.FUSE);
                case "rows=keep" -> rows = Optional.of(MaterializationPolicy.KEEP);
                case "loops=step" -> loops = Optional.of(LoopStrategy.STEP);
                case "loops=predict" -> loops = Optional.of(LoopStrategy.PREDICT);
                case "planner=naive" -> naive = true;
                // It is what every job gets now, but a stored job may still ask for it.
                case "twin=full" -> {}
                default ->
                    throw new LarkspurException(
                            ErrorCode.SCRIPT_ERROR,
                            "that is not an alternative that can be forced",
                            "The alternatives are gram=scan|sites|centre, rows=fuse|keep|recompute, loops=step|predict and planner=naive.");
            }
        }
        return naive ? NAIVE : new Forcing(gram, rows, loops, false, Set.of());
    }

    public Forcing with(Deoptimization deoptimization) {
        Set<Deoptimization> all = EnumSet.of(deoptimization);
        all.addAll(deoptimizations);
        boolean mayFuse = !all.contains(Deoptimization.KEEP_PRODUCTS);
        return new Forcing(
                gram, rows.filter(forced -> mayFuse || forced != MaterializationPolicy.FUSE), loops, naive, all);
    }

    /** Keeps to the script's own order of operations. */
    public Forcing asWritten() {
        return new Forcing(
                Optional.of(GramPlace.SCAN), Optional.of(MaterializationPolicy.KEEP), loops, false, deoptimizations);
    }

    Forcing with(MaterializationPolicy residence) {
        return new Forcing(gram, Optional.of(residence), loops, naive, deoptimizations);
    }

    public boolean leavesThePlanOpen() {
        return gram.isEmpty() && rows.isEmpty();
    }

    /**
     * Says of each forced alternative that no choice offers that it is without effect. A pass and a recomputation are what
     * happens where there is no choice.
     */
    List<String> unmetBy(List<Explanation.Choice> choices) {
        List<String> unmet = new ArrayList<>();
        gram.filter(place -> place != GramPlace.SCAN && !isOffered(place, choices))
                .ifPresent(place -> unmet.add(
                        place == GramPlace.SITES
                                ? "gram=sites cannot apply: no repeated aggregate is a product with one dataset's X'X."
                                : "gram=centre cannot apply: no repeated aggregate follows from an X'X."));
        rows.filter(residence ->
                        !naive && residence != MaterializationPolicy.RECOMPUTE && !isOffered(residence, choices))
                .ifPresent(
                        residence -> unmet.add(
                                residence == MaterializationPolicy.FUSE
                                        ? "rows=fuse cannot apply: no row-length value is a sum of products with the same columns."
                                        : "rows=keep cannot apply: no row-length value is carried from one round trip to another."));
        return unmet;
    }

    private static boolean isOffered(Enum<?> option, List<Explanation.Choice> choices) {
        return choices.stream()
                .flatMap(choice -> choice.alternatives().stream())
                .anyMatch(alternative -> alternative.name().equalsIgnoreCase(option.name()));
    }

    Speculation speculation() {
        return naive ? Speculation.OFF : Speculation.ON;
    }
}
