package org.larkspur.language.value;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.ranges.LooseZeros;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.SampledRanges;
import org.larkspur.kernels.ranges.ShortSums;
import org.larkspur.language.Operands;
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;

/**
 * Carries ranges along one run's graph. A range would grow without bound in a loop, so a value that rests on an earlier turn
 * is cut back when a later one uses it. The growth of errors in such values, and the ties on which they converge, are left to the
 * perturbed runs.
 */
public final class RangeTracker {
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    private final RangeObserver observer;
    private final Map<Object, LoopCut> cuts = new IdentityHashMap<>();
    private final Map<Object, Approach> approaches = new IdentityHashMap<>();
    private Operands operands = new Operands();
    private Object instruction;
    private boolean inLoop;
    private long loops;
    private LoopNest nest = LoopNest.NONE;
    private long turn;
    private long seeds;
    private final ProvableSteps provable = new ProvableSteps();

    /** What is kept with a node. */
    static final class Track {
        private final Object instruction;
        private final Operands operands;
        private final boolean inLoop;

        /** Null outside loops. */
        private final LoopCut loopCut;

        /** Counts the outermost loops. */
        private final long loop;

        private final LoopNest nest;
        private final long turn;

        /** Null if the value is exact. A decomposition has those of its input, for its parts to go by. */
        private RangedMatrix ranges;

        private RangedMatrix cut;
        private RangedMatrix afterLoop;

        /** The loops that were still running when it was given those ranges. */
        private LoopNest around;

        /** Samples of the errors in its ranges. Null unless the observer wants them, and they are related to any others. */
        private Matrix errors;

        private final long seed;

        /** A hash of how the value came about, or zero if no rounding went into it. */
        private long origin;

        private boolean restsOnLoop;

        /** Whether it has a kink from a comparison or a rounding that came to a tie at once. */
        private boolean tied;

        /** Whether a zero in it may have the other sign in another engine. */
        private boolean hasLooseZero;

        /** Of a recipe or its aggregate: a bit for each {@link Spelling} in it, which its lineage does not tell. */
        private int spellings;

        private Track(
                Object instruction,
                Operands operands,
                LoopCut loopCut,
                long loop,
                LoopNest nest,
                long turn,
                long seed) {
            this.nest = nest;
            this.instruction = instruction;
            this.operands = operands;
            this.loopCut = loopCut;
            this.loop = loop;
            this.seed = seed;
            this.inLoop = loopCut != null;
            this.turn = turn;
        }

        private boolean isCarriedTo(Track user) {
            return inLoop && user.inLoop && loop == user.loop && (restsOnLoop || turn != user.turn);
        }

        private void noteTurn() {
            if (inLoop && ranges != null) {
                loopCut.note(ranges);
            }
        }

        private RangedMatrix seenBy(Track user, boolean isWarmStart) {
            if (restsOnLoop && (!user.inLoop || nest.hasEndedBy(user.nest))) {
                LoopNest running = nest.sharedWith(user.nest);
                if (running != around) {
                    around = running;
                    afterLoop = loopCut.afterLoop(ranges, running.at(instruction));
                }
                if (!user.inLoop || !isWarmStart || LoopCut.hasLostItsDigits(ranges, afterLoop)) {
                    return afterLoop;
                }
            }
            if (!restsOnLoop || turn == user.turn || !isCarriedTo(user)) {
                return ranges;
            }
            cut = cut == null ? loopCut.of(ranges) : cut;
            return cut;
        }

        /** Whether it is a single number, and a loop has driven it down to next to nothing. */
        private boolean hasVanished() {
            return inLoop && restsOnLoop && ranges != null && ranges.size() == 1 && loopCut.hasVanished(ranges);
        }

        /** Its memory, in doubles. */
        long cells() {
            long ends = ranges == null ? 0 : (ranges.kink().arePoints() ? 3L : 5L) * ranges.size() * (inLoop ? 2 : 1);
            return ends + (errors == null ? 0 : errors.values().length);
        }
    }

    RangeTracker(RangeObserver observer) {
        this.observer = observer;
    }

    /** Says where the next instruction is. */
    public void at(Object next, boolean insideLoop, LoopNest running, boolean endsTurn, Operands checksums) {
        nest = running;
        operands = checksums;
        instruction = next;
        loops += insideLoop && !inLoop ? 1 : 0;
        inLoop = insideLoop && !observer.proves();
        turn += endsTurn ? 1 : 0;
    }

    /** Ways to write a sum that give the same recipe as another way. Other engines round the two apart. */
    public enum Spelling {
        /** {@code rowSums(X * t(w))}, which becomes {@code X %*% w}. */
        ROW_SUMS,
        /** {@code sum(X)}, which becomes {@code sum(rowSums(X))}. */
        ALL_CELLS
    }

    /** The recipe's aggregates are then not taken for the same values as those of another spelling. */
    public void spell(Lazy<RowExpr> recipe, Spelling spelling) {
        recipe.track.spellings |= 1 << spelling.ordinal();
    }

    Track newTrack() {
        LoopCut cut = inLoop ? cuts.computeIfAbsent(instruction, _ -> new LoopCut(observer::counterparts)) : null;
        return new Track(instruction, operands, cut, loops, nest, turn, mix(0, ++seeds));
    }

    /** Takes a node that has its value, and still has its inputs. */
    void computed(Lazy<?> node) {
        Track track = inherited(node);
        RangedMatrix[] inputs = inputsOf(node, input -> rangesOf(input, track));
        if (observer.comparesArms()) {
            track.operands.add(track.instruction, inputs);
        }
        if (observer.proves() && !provable.allow(node)) {
            throw undecided("the sign of a zero");
        }
        if (node.kind == Lazy.Kind.DESCRIBED) {
            for (int i = 0; i < inputs.length; i++) {
                if (node.inputs[i].value instanceof Matrix sent) {
                    observer.broadcasts(
                            new RangedMatrix(sent, inputs[i].full(), inputs[i].kink(), inputs[i].names()),
                            observer.relatesErrors()
                                    ? Optional.of(
                                            samplesOf(node.inputs[i], track).errors())
                                    : Optional.empty());
                    if (hasLooseZero(node.inputs[i])) {
                        observer.broadcastsLooseZero(sent);
                    }
                }
            }
        } else if (node.value instanceof Matrix result) {
            computed(node, track, atATie(node).or(() -> ofASolversStep(node)).orElse(inputs), result);
        } else if (node.value instanceof Boolean) {
            if (observer.proves()
                    && Arrays.stream(inputs)
                            .anyMatch(input -> input != null && input.size() == 1 && !input.isExact())) {
                throw undecided("a size");
            }
            track.origin = 0;
        } else if (inputs.length == 1) {
            track.ranges = inputs[0];
            boolean exact = inputs[0] == null || (node.value instanceof String && inputs[0].isExact());
            track.origin = exact ? 0 : mix(track.origin, contentOf(inputs[0].value()));
        }
    }

    /** If the node compares or rounds numbers in a loop, and they have come to a tie at once: their ranges, which are not cut. */
    private Optional<RangedMatrix[]> atATie(Lazy<?> node) {
        if (!(node.track.inLoop
                && node.recipe instanceof RangeRule.Ruled ruled
                && Approach.isFollowedBy(ruled.operator(), (Matrix) node.value))) {
            return Optional.empty();
        }
        RangedMatrix[] sides = inputsOf(node, input -> rangesOf(input, input.track));
        boolean tied = approachOf(node.track).tiesAtOnce(ruled.operator(), sides);
        node.track.tied |= tied;
        return tied ? Optional.of(sides) : Optional.empty();
    }

    /**
     * If an inner loop divides two numbers that have both vanished: their ranges, cut as in its later turns. Conjugate gradient finds
     * its first step so, when Newton's method hands it a gradient that is only rounding.
     */
    private static Optional<RangedMatrix[]> ofASolversStep(Lazy<?> node) {
        boolean isStep = node.recipe instanceof RangeRule.Ruled ruled
                && ruled.operator() == BinaryOp.DIVIDE
                && node.track.nest.depth() > 1
                && Arrays.stream(node.inputs).allMatch(input -> input.track != null && input.track.hasVanished());
        return isStep
                ? Optional.of(inputsOf(node, input -> input.track.loopCut.of(rangesOf(input, node.track))))
                : Optional.empty();
    }

    private Approach approachOf(Track track) {
        return approaches.computeIfAbsent(track.instruction, _ -> new Approach());
    }

    @SuppressWarnings("ReferenceEquality")
    private RangedMatrix byCells(Lazy<?> node, RangeRule.Ruled ruled, RangedMatrix[] inputs, Matrix result) {
        for (int i = 0; ruled == null && i < inputs.length; i++) {
            if (inputs[i] != null && inputs[i].value() == result) {
                return inputs[i];
            }
        }
        RangedMatrix ranges = (ruled == null ? RangeRule.MOVES : ruled.rule()).of(new Rerun(node, inputs, result));
        if (observer.proves() && ruled != null && !provable.allow(ruled, inputs, ranges)) {
            throw undecided("a step that no proof covers");
        }
        return ranges;
    }

    @SuppressWarnings("ReferenceEquality")
    private void computed(Lazy<?> node, Track track, RangedMatrix[] inputs, Matrix result) {
        RangeRule.Ruled ruled = node.recipe instanceof RangeRule.Ruled given ? given : null;
        RangedMatrix ranges = observer.computes(
                () -> new RangeObserver.Operation(
                        Optional.ofNullable(ruled)
                                .filter(step -> step.rule() != RangeRule.MOVES)
                                .map(RangeRule.Ruled::operator),
                        Arrays.stream(inputs).filter(Objects::nonNull).toList(),
                        result),
                () -> byCells(node, ruled, inputs, result));
        if (track.restsOnLoop
                && ruled != null
                && (onlyShrinksWithItsOperands(ruled.operator(), inputs)
                        || (track.inLoop && isClamp(ruled.operator(), inputs)))) {
            ranges = ranges.withoutBoundedKinks();
        }
        Object operator = ruled == null ? null : ruled.operator();
        if (LooseZeros.divisorOf(operator) >= 0 && hasLooseZero(node.inputs[LooseZeros.divisorOf(operator)])) {
            ranges = LooseZeros.dividedBy(ranges);
        }
        track.hasLooseZero = LooseZeros.ariseIn(operator, inputs, result)
                || (anyHasLooseZero(node.inputs) && LooseZeros.passThrough(operator, result));
        track.tied &= !ranges.kink().arePoints();
        if (ranges.isExact()) {
            track.origin = 0;
            track.restsOnLoop = false;
            return;
        }
        track.ranges = ranges;
        track.noteTurn();
        long origin = mix(ruled == null ? 0 : ruled.operator().toString().hashCode(), contentOf(result));
        // Two steps may move other cells of the same inputs, and give the same bits here.
        origin = ruled == null && ranges.names() != null
                ? mix(origin, contentOf(ranges.shaped(ranges.names())))
                : origin;
        for (int i = 0; i < inputs.length; i++) {
            if (inputs[i] == ranges) {
                track.origin = originOf(node.inputs[i]);
                track.errors = observer.relatesErrors()
                        ? samplesOf(node.inputs[i], track).errors()
                        : null;
                return;
            }
            origin = mix(
                    origin,
                    inputs[i] != null && inputs[i].isExact() ? contentOf(inputs[i].value()) : originOf(node.inputs[i]));
        }
        track.origin = origin;
        boolean symmetric =
                ruled != null && ruled.operator().equals("%*%") && ShortSums.areTransposes(inputs[0], inputs[1]);
        track.ranges = ranges.named(origin, symmetric);
        if (observer.relatesErrors()) {
            relate(node, ruled == null ? RangeRule.MONOTONE : ruled.rule(), result);
        }
    }

    /**
     * A loop that runs on past convergence takes the norm of a residual that is only rounding. That residual is cut back when
     * the turn ends, so its norm must not keep a kink, or the next turn would find a pole in their quotient.
     */
    private static boolean onlyShrinksWithItsOperands(Object operator, RangedMatrix[] inputs) {
        boolean squares = operator == BinaryOp.POWER
                && inputs[1].isExact()
                && inputs[1].value().equals(Matrix.scalar(2));
        return (squares || operator == BinaryOp.MULTIPLY || operator == UnaryOp.SQRT)
                && Arrays.stream(inputs).allMatch(input -> input.kink().arePoints());
    }

    /**
     * In a loop it is left to the run that takes its operand across the bound. Only a run shows whether the next turn corrects that,
     * as Newton's method does when it caps a solver's rough step.
     */
    private static boolean isClamp(Object operator, RangedMatrix[] inputs) {
        return (operator == BinaryOp.MIN || operator == BinaryOp.MAX)
                && Arrays.stream(inputs).allMatch(input -> input.kink().arePoints());
    }

    /** The parts of a decomposition keep their ranges, since it is not made again. */
    private static void relate(Lazy<?> node, RangeRule rule, Matrix result) {
        Track track = node.track;
        if (Arrays.stream(node.inputs).allMatch(input -> input.value instanceof Matrix || originOf(input) == 0)) {
            SampledRanges[] inputs = Arrays.stream(node.inputs)
                    .map(input -> input.value instanceof Matrix ? samplesOf(input, track) : null)
                    .toArray(SampledRanges[]::new);
            SampledRanges sampled = RelatedErrors.after(
                    track.ranges, rule, inputs, others -> new Rerun(node, others, result), track.seed);
            track.ranges = sampled.ranges();
            track.errors = sampled.errors();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static SampledRanges samplesOf(Lazy<?> node, Track user) {
        RangedMatrix ranges = rangesOf(node, user);
        Track track = node.track;
        return track != null && track.errors != null && ranges == track.ranges
                ? new SampledRanges(ranges, track.errors)
                : SampledRanges.unrelated(ranges, track == null ? 0 : ~track.seed);
    }

    void answered(Lazy<Matrix> node, Fragment fragment) {
        Track track = inherited(node);
        RangedMatrix ranges = observer.aggregate(
                fragment, node.value, new RangeObserver.Place(node.line, track.inLoop, track.restsOnLoop));
        track.origin =
                ranges.isExact() ? 0 : mix(track.origin, fragment.lineage().a() + track.spellings);
        boolean symmetric =
                fragment instanceof Fragment.Cross cross && cross.left().equals(cross.right());
        track.ranges = ranges.isExact() ? null : ranges.named(track.origin, symmetric);
        track.restsOnLoop &= !ranges.isExact();
        track.noteTurn();
    }

    private static Track inherited(Lazy<?> node) {
        Track track = node.track;
        for (Lazy<?> input : node.inputs) {
            if (input.kind == Lazy.Kind.DESCRIBED && input.track != null) {
                track.spellings |= input.track.spellings;
            }
            if (originOf(input) != 0) {
                track.origin = mix(track.origin, input.track.origin);
                track.restsOnLoop |= input.track.isCarriedTo(track);
                track.tied |= input.track.tied;
            }
        }
        return track;
    }

    /** Null for an input that is no matrix. Inputs that are one value are one object. */
    private static RangedMatrix[] inputsOf(Lazy<?> node, Function<Lazy<?>, RangedMatrix> ranges) {
        RangedMatrix[] inputs = new RangedMatrix[node.inputs.length];
        for (int i = 0; i < inputs.length; i++) {
            inputs[i] = ranges.apply(node.inputs[i]);
        }
        if (inputs.length == 2
                && inputs[0] != null
                && inputs[1] != null
                && originOf(node.inputs[0]) != 0
                && originOf(node.inputs[0]) == originOf(node.inputs[1])
                && inputs[0].value().equals(inputs[1].value())) {
            inputs[1] = inputs[0];
        }
        return inputs;
    }

    private static RangedMatrix rangesOf(Lazy<?> node, Track user) {
        if (node.track != null && node.track.ranges != null) {
            return node.track.ranges.isExact() ? node.track.ranges : node.track.seenBy(user, node.isWarmStart);
        }
        return node.value instanceof Matrix value ? RangedMatrix.exact(value) : null;
    }

    private static boolean anyHasLooseZero(Lazy<?>[] nodes) {
        for (Lazy<?> node : nodes) {
            if (hasLooseZero(node)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasLooseZero(Lazy<?> node) {
        return node.track != null && node.track.hasLooseZero;
    }

    /** Of the cell's full range in a proof, and else of its kink, since the perturbed runs measure the rest. */
    double radiusOf(Lazy<Matrix> node, int cell) {
        if (node.track == null || node.track.ranges == null) {
            return 0;
        }
        RangedMatrix ranges = node.track.ranges;
        return (observer.proves() ? ranges.full() : ranges.kink())
                .get(cell)
                .radiusAbout(node.value.values()[cell]);
    }

    static long originOf(Lazy<?> node) {
        return node.track == null ? 0 : node.track.origin;
    }

    /** Makes the run fail if the script takes a decision by the value, and some cell's ranges leave that open. */
    void decides(Graph graph, Central value, String what, Predicate<Range> isUndecided) {
        Lazy<Matrix> node = value.cells();
        if (node.track == null || (node.isKnown() && node.track.ranges == null)) {
            return;
        }
        Track here = newTrack();
        graph.check(
                () -> {
                    RangedMatrix ranges = rangesOf(node, here);
                    if (node.track.isCarriedTo(here)
                            && !node.track.tied
                            && !(ranges.size() == 1 && approachOf(here).tiesAtOnce(UnaryOp.FLOOR, ranges))) {
                        return true;
                    }
                    for (int cell = 0; cell < ranges.size(); cell++) {
                        Range full = ranges.full().get(cell);
                        boolean kinked = !(ranges.kink().get(cell).width() <= LoopCut.FORGOTTEN * full.size());
                        if (full.isOpen()
                                && (observer.proves() || full.isAnything() || kinked || isUndecided.test(full))) {
                            return false;
                        }
                    }
                    return true;
                },
                () -> undecided(what),
                value);
    }

    /** Of a branch's condition. Ask once that is known. */
    public static final class Doubt {
        private final Lazy<Matrix> node;
        private final Track here;

        private Doubt(Lazy<Matrix> node, Track here) {
            this.node = node;
            this.here = here;
        }

        /** Whether engines may disagree on it. */
        public boolean isOpen() {
            return node.isKnown()
                    && node.track != null
                    && (!isCarried() || node.track.tied)
                    && rangesOf(node, here).full().get(0).holds(0);
        }

        /** Whether it rests on an earlier turn of its loop. */
        public boolean isCarried() {
            return node.track.isCarriedTo(here);
        }
    }

    /** Empty if all engines are sure to agree on the condition. */
    public Optional<Doubt> leavesOpen(Central condition) {
        Doubt doubt = new Doubt(condition.cells(), newTrack());
        return doubt.node.isKnown() && !doubt.isOpen() ? Optional.empty() : Optional.of(doubt);
    }

    /** For a value that stands in for one that has failed. Running the result fails if rounding decides that it may. */
    public Runnable guardOf(Central condition) {
        Optional<Doubt> doubt = leavesOpen(condition);
        return () -> {
            if (doubt.isPresent() && doubt.get().isOpen()) {
                throw undecided("whether a value that has failed is needed");
            }
        };
    }

    /** Hears of each node whose contents the script has waited for. */
    void needs(Lazy<?> node) {
        if (observer.proves() && node.value instanceof String && originOf(node) != 0) {
            throw undecided("a string");
        }
    }

    private static LarkspurException undecided(String what) {
        return new LarkspurException(
                ErrorCode.NUMERICALLY_UNSTABLE,
                "rounding alone decides " + what,
                "Compare with a margin, such as abs(a - b) < 1e-9, or round the value first.");
    }

    void writes(Progress.Output output, Central value) {
        observer.writes(output, rangesOf(value.cells(), newTrack()));
    }

    private static long contentOf(Matrix value) {
        long hash = value.rows();
        for (double cell : value.values()) {
            hash = mix(hash, Double.doubleToLongBits(cell));
        }
        return hash;
    }

    /** Never zero. */
    private static long mix(long hash, long more) {
        long bits = (Long.rotateLeft(hash, 23) + more + 1) * GOLDEN_RATIO;
        return (bits ^ (bits >>> 29)) | 1;
    }

    /** A recipe reads its inputs from their nodes, so it is run on other values by putting those there for a moment. */
    private static final class Rerun implements RangeRule.Step {
        private final Lazy<?> node;
        private final RangedMatrix[] inputs;
        private final Matrix result;

        Rerun(Lazy<?> node, RangedMatrix[] inputs, Matrix result) {
            this.node = node;
            this.inputs = inputs;
            this.result = result;
        }

        @Override
        public Matrix result() {
            return result;
        }

        @Override
        public RangedMatrix input(int index) {
            return inputs[index];
        }

        @Override
        public Matrix rerun() {
            return new Matrix(
                    result.rows(), result.cols(), on(input -> input.value().values()));
        }

        @Override
        public RangedMatrix.Ends onEnds(Function<RangedMatrix, RangedMatrix.Ends> which) {
            if (Arrays.stream(inputs).filter(Objects::nonNull).map(which).allMatch(RangedMatrix.Ends::arePoints)) {
                return RangedMatrix.Ends.at(result);
            }
            try {
                return new RangedMatrix.Ends(
                        on(which.andThen(RangedMatrix.Ends::low)), on(which.andThen(RangedMatrix.Ends::high)));
            } catch (LarkspurException failure) {
                if (failure.code() == ErrorCode.CANCELLED || failure.code() == ErrorCode.LIMIT_EXCEEDED) {
                    throw failure;
                }
                return RangedMatrix.anything(result).full();
            }
        }

        @Override
        public double[] onNames() {
            return on(input -> input.isExact() ? input.value().values() : input.names());
        }

        @SuppressWarnings("unchecked")
        private double[] on(Function<RangedMatrix, double[]> end) {
            Object[] own = Arrays.stream(node.inputs).map(input -> input.value).toArray();
            try {
                for (int i = 0; i < own.length; i++) {
                    if (own[i] instanceof Matrix) {
                        ((Lazy<Object>) node.inputs[i]).value = inputs[i].shaped(end.apply(inputs[i]));
                    }
                }
                return ((Matrix) node.recipe.get()).values();
            } finally {
                for (int i = 0; i < own.length; i++) {
                    ((Lazy<Object>) node.inputs[i]).value = own[i];
                }
            }
        }
    }
}
