package org.larkspur.accuracy.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Demand;
import org.larkspur.language.Rounding;

/** The aggregates of the script's own run, as it wrote them, and how far the perturbed runs' were from each. */
public final class AggregateHistory {
    /** Further answers go to the store, unless they are too small to be worth it. */
    private static final long CELLS_ON_THE_HEAP = 1 << 22;

    private static final int FEWEST_CELLS_STORED = 64;
    private static final int CELLS_OF_AN_ENTRY = 24;

    /** Of one kind of aggregate. Small ones are compared in more turns, as far as the cells allow. */
    private static final int TURNS_COMPARED = 32;

    private static final int MOST_TURNS_COMPARED = 2048;
    private static final long CELLS_COMPARED = 1 << 14;

    private static final int DEPTH_COMPARED = 5;
    private static final int INPUTS_COMPARED = 3;

    /** Two runs' values that are nearer than this are of the same aggregate. */
    private static final double SAME_VALUE = 1e-6;

    /** So near to the script's own value in the same turn, no better match is sought. */
    private static final double SURELY_SAME = 1e-10;

    private static final double FEW_DIGITS = 0x1p-16;
    private static final int MARGIN_OF_ONE_DRAW = 32;

    private final AnswerStore store;
    private final Map<Lineage, Entry> entries = new HashMap<>();
    private final Map<Kind, List<Entry>> turns = new HashMap<>();
    private final Map<Kind, List<Perturbed>> unpaired = new HashMap<>();
    private final Map<Kind, LateBalances> lateBalances = new HashMap<>();
    private final List<LoopResults> loopResults = new ArrayList<>();
    private long cells;
    private long unpairedCells;
    private long balancedCells;

    public AggregateHistory(AnswerStore store) {
        this.store = store;
    }

    /**
     * A perturbed run's answer. It comes in another turn than the script's own if calls of {@code lapply} end in another order.
     *
     * @param balances see {@link Demand#balanced}
     * @param paired the script's own turns with which that run's answers of this kind have been compared
     */
    private record Perturbed(int turn, Matrix answer, Optional<Matrix> balances, double amplification, BitSet paired) {}

    /** What the same aggregate has in common in all runs, and in all turns of a loop. */
    public record Kind(int line, int rows, int cols, int steps) {
        public static Kind of(int line, Fragment aggregate) {
            int steps = 31 * stepsOf(aggregate.operands(), DEPTH_COMPARED)
                    + aggregate.cohort().filters().size();
            int direction = aggregate instanceof Fragment.Extremes extremes ? (extremes.greatest() ? 1 : 2) : 0;
            return new Kind(line, aggregate.resultRows(), aggregate.resultCols(), 3 * steps + direction);
        }

        private static int stepsOf(List<RowExpr> values, int depth) {
            int hash = values.size();
            for (int i = 0; depth > 0 && i < Math.min(values.size(), INPUTS_COMPARED); i++) {
                RowOp op = values.get(i).op();
                int own = switch (op) {
                    case RowOp.Constant _, RowOp.Product _ -> values.get(i).cols();
                    case RowOp.Select(int[] columns) -> Arrays.hashCode(columns);
                    default -> op.hashCode();
                };
                hash = 31 * (31 * hash + own) + stepsOf(values.get(i).inputs(), depth - 1);
            }
            return hash;
        }
    }

    /** For each cell, the largest terms that have cancelled in any of the turns that are not compared. */
    private static final class LateBalances {
        private Optional<Matrix> sizes = Optional.empty();
    }

    /** One aggregate. */
    static final class Entry {
        private Matrix answer;
        private LarkspurException refusal;

        /** Reads an answer that is in the store, and so is not here. No run is compared with such a one. */
        private Supplier<Matrix> stored;

        /** For each cell, the furthest that a run was from it, for errors of their real size. Null if none was compared. */
        private double[] moved;

        /** The cells that some run had negative. */
        private final BitSet negative = new BitSet(0);

        /** The size of the terms that have cancelled in each cell, if a run was told of any. */
        private Optional<Matrix> balances = Optional.empty();

        /** Null unless it came in a turn that is not compared. */
        private LateBalances late;

        private int runs;

        Matrix answer() {
            return answer;
        }

        double moved(int cell) {
            return moved == null ? 0 : moved[cell];
        }

        /**
         * The same, with a margin where it is all that tells the cell's scale. The errors of one run or of a mirrored pair
         * nearly cancel once in a hundred times.
         */
        double movedAtMost(int cell) {
            boolean hasFewDigits = moved(cell) > FEW_DIGITS * Math.abs(answer.values()[cell]);
            return hasFewDigits && runs <= 2 ? MARGIN_OF_ONE_DRAW * moved(cell) : moved(cell);
        }

        /** The size of a cell, or that of its terms if they have cancelled to a whole number. */
        double sizeOfTerms(int cell) {
            double size = Math.abs(answer.values()[cell]);
            Optional<Matrix> terms = balances.isEmpty() && late != null ? late.sizes : balances;
            return terms.isPresent() && size == Math.rint(size) && terms.get().values()[cell] > size
                    ? terms.get().values()[cell]
                    : size;
        }

        boolean wasNegative(int cell) {
            return answer.values()[cell] < 0 || negative.get(cell);
        }

        private void compare(Matrix other, double amplification) {
            double[] own = answer.values();
            runs++;
            moved = moved == null ? new double[own.length] : moved;

            for (int cell = 0; cell < own.length; cell++) {
                double theirs = other.values()[cell];
                double apart = Double.compare(own[cell], theirs) == 0 ? 0 : Math.abs(own[cell] - theirs);
                moved[cell] =
                        Math.max(moved[cell], Double.isNaN(apart) ? Double.POSITIVE_INFINITY : apart / amplification);
                if (theirs < 0) {
                    negative.set(cell);
                }
            }
        }

        /** As a share of the other's size. */
        private double distanceTo(Matrix other) {
            double apart = 0;
            double size = 0;
            for (int cell = 0; answer != null && cell < answer.values().length; cell++) {
                double gap = Math.abs(answer.values()[cell] - other.values()[cell]);
                apart += Double.isNaN(gap) ? 0 : gap;
                size += Double.isFinite(other.values()[cell]) ? Math.abs(other.values()[cell]) : 0;
            }
            return answer == null ? Double.POSITIVE_INFINITY : apart == 0 ? 0 : apart / size;
        }
    }

    /** The listener for the script's own run. What earlier runs left is forgotten. */
    public UnaryOperator<Demand> ofOwnRun() {
        store.clear();
        entries.clear();
        turns.clear();
        unpaired.clear();
        lateBalances.clear();
        loopResults.clear();
        unpairedCells = 0;
        balancedCells = 0;
        cells = 0;
        return demand -> {
            Fragment aggregate = demand.fragment();
            long size = (long) aggregate.resultRows() * aggregate.resultCols();
            Entry entry = entries.computeIfAbsent(aggregate.lineage(), _ -> {
                cells += CELLS_OF_AN_ENTRY;
                return new Entry();
            });
            Kind kind = Kind.of(demand.line(), aggregate);
            List<Entry> earlier = turns.computeIfAbsent(kind, _ -> new ArrayList<>());
            boolean compared = earlier.size() < turnsCompared(size);
            if (compared) {
                earlier.add(entry);
            } else {
                entry.late = lateBalances.computeIfAbsent(kind, _ -> new LateBalances());
            }
            return new Heard(
                    demand, (answer, _) -> answered(entry, answer, compared), refusal -> entry.refusal = refusal);
        };
    }

    /** An aggregate that is asked for again may come with other last bits. The run gets the first, as its replays will. */
    private Matrix answered(Entry entry, Matrix answer, boolean compared) {
        Matrix first = withAnswer(entry).answer;
        if (first == null) {
            keep(entry, answer, compared);
        }
        return first == null ? answer : first;
    }

    private void keep(Entry entry, Matrix answer, boolean compared) {
        long size = answer.values().length;
        if (!compared && cells > CELLS_ON_THE_HEAP && size >= FEWEST_CELLS_STORED) {
            entry.stored = store.put(answer).orElse(null);
        }
        if (entry.stored == null) {
            entry.answer = answer;
            cells += compared ? 2 * size : size;
        }
    }

    private static Entry withAnswer(Entry entry) {
        if (entry.stored == null) {
            return entry;
        }
        Entry read = new Entry();
        read.answer = entry.stored.get();
        read.late = entry.late;
        return read;
    }

    private void compare(Kind kind, Perturbed other) {
        int size = other.answer.values().length;
        List<Entry> own = turns.getOrDefault(kind, List.of());
        if (other.turn < own.size() && own.get(other.turn).distanceTo(other.answer) <= SURELY_SAME) {
            pair(own, other.turn, other);
        } else if (other.turn < turnsCompared(size)) {
            unpaired.computeIfAbsent(kind, _ -> new ArrayList<>()).add(other);
            unpairedCells += size;
        } else if (other.balances.isPresent()) {
            LateBalances late = lateBalances.computeIfAbsent(kind, _ -> new LateBalances());
            balancedCells += late.sizes.isEmpty() ? size : 0;
            late.sizes = late.sizes
                    .map(known -> Cellwise.zip(BinaryOp.MAX, known, other.balances.get()))
                    .or(other::balances);
        }
    }

    private void pair(List<Entry> own, int turn, Perturbed other) {
        Entry entry = own.get(turn);
        other.paired.set(turn);
        entry.compare(other.answer, other.amplification);
        if (entry.balances.isEmpty() && other.balances.isPresent()) {
            entry.balances = other.balances;
            balancedCells += other.answer.values().length;
        }
    }

    /**
     * Once the runs have ended, pairs answers by their values. One that is near to none, as it is if it is only rounding, goes with
     * its own turn, or else with the nearest that is left.
     */
    private void pairTheRest() {
        unpaired.forEach((kind, others) -> {
            List<Entry> own = turns.getOrDefault(kind, List.of());
            List<Perturbed> left = new ArrayList<>();
            for (Perturbed other : others) {
                nearest(own, other, _ -> true, SAME_VALUE)
                        .ifPresentOrElse(turn -> pair(own, turn, other), () -> left.add(other));
            }
            for (Perturbed other : left) {
                IntPredicate free = turn -> other.paired.get(other.turn) ? !other.paired.get(turn) : turn == other.turn;
                nearest(own, other, free, Double.POSITIVE_INFINITY).ifPresent(turn -> pair(own, turn, other));
            }
        });
        unpaired.clear();
        unpairedCells = 0;
    }

    /** Of equals, that of the same turn. */
    private static OptionalInt nearest(List<Entry> own, Perturbed other, IntPredicate among, double within) {
        OptionalInt nearest = OptionalInt.empty();
        double least = within;
        for (int turn = 0; turn < own.size(); turn++) {
            if (among.test(turn) && own.get(turn).answer != null) {
                double distance = own.get(turn).distanceTo(other.answer);
                if (distance < least || (distance == least && (nearest.isEmpty() || turn == other.turn))) {
                    least = distance;
                    nearest = OptionalInt.of(turn);
                }
            }
        }
        return nearest;
    }

    /** The values of a large aggregate take more room than comparing its later turns is worth. */
    private static int turnsCompared(long size) {
        return size * TURNS_COMPARED < CELLS_ON_THE_HEAP / 8
                ? Math.clamp(CELLS_COMPARED / Math.max(size, 1), TURNS_COMPARED, MOST_TURNS_COMPARED)
                : 1;
    }

    /**
     * @param amplification how many times real rounding errors the run is given
     * @param rounded the cells to which it gives an error of that rounding even if they come out whole
     */
    public UnaryOperator<Demand> ofPerturbedRun(double amplification, Map<Kind, BitSet> rounded, Rounding rounding) {
        Map<Kind, Integer> counts = new HashMap<>();
        Map<Kind, BitSet> paired = new HashMap<>();
        return demand -> {
            Kind kind = Kind.of(demand.line(), demand.fragment());
            int turn = counts.merge(kind, 1, Integer::sum) - 1;
            return new Heard(
                    demand,
                    (sum, balances) -> {
                        Matrix answer = rounded.containsKey(kind)
                                ? WholeSums.disturbed(sum, rounded.get(kind), balances, rounding)
                                : sum;
                        compare(
                                kind,
                                new Perturbed(
                                        turn,
                                        answer,
                                        balances,
                                        amplification,
                                        paired.computeIfAbsent(kind, _ -> new BitSet())));
                        return answer;
                    },
                    _ -> {});
        };
    }

    /** Takes in the loops of a perturbed run whose errors have their real size. */
    public void add(LoopResults ofPerturbedRun) {
        loopResults.add(ofPerturbedRun);
    }

    /** What those runs had in place of a loop's result. */
    List<Matrix> counterparts(Rounding.LoopStep step, Matrix own) {
        return loopResults.stream()
                .flatMap(run -> run.counterpart(step, own).stream())
                .toList();
    }

    /** Its memory, in doubles. */
    public long cells() {
        return cells
                + unpairedCells
                + balancedCells
                + loopResults.stream().mapToLong(LoopResults::cells).sum();
    }

    /** Settles the demand as the script's own run had it settled. Returns false if that is not known. */
    public boolean settle(Demand demand) {
        Entry entry = entryOf(demand.fragment());
        if (entry != null && entry.refusal != null) {
            demand.refuse(entry.refusal);
        } else if (entry != null && entry.answer != null) {
            demand.supply(entry.answer);
        } else {
            return false;
        }
        return true;
    }

    /** Whether a pair of perturbed runs has shown how far rounding moves the aggregate. */
    public boolean hasMeasured(Fragment aggregate) {
        Entry entry = entryOf(aggregate);
        return entry != null && (entry.refusal != null || entry.runs >= 2);
    }

    Entry entryOf(Fragment aggregate) {
        pairTheRest();
        Entry entry = entries.get(aggregate.lineage());
        return entry == null ? null : withAnswer(entry);
    }

    private static final class Heard implements Demand {
        private final Demand demand;
        private final BiFunction<Matrix, Optional<Matrix>, Matrix> answered;
        private final Consumer<LarkspurException> refused;
        private Optional<Matrix> balances = Optional.empty();

        Heard(
                Demand demand,
                BiFunction<Matrix, Optional<Matrix>, Matrix> answered,
                Consumer<LarkspurException> refused) {
            this.demand = demand;
            this.answered = answered;
            this.refused = refused;
        }

        @Override
        public Fragment fragment() {
            return demand.fragment();
        }

        @Override
        public int line() {
            return demand.line();
        }

        @Override
        public boolean speculative() {
            return demand.speculative();
        }

        @Override
        public void balanced(Matrix sizes) {
            demand.balanced(sizes);
            balances = Optional.of(sizes).filter(told -> !told.isZero());
        }

        @Override
        public void supply(Matrix value) {
            demand.supply(answered.apply(value, balances));
        }

        @Override
        public void refuse(LarkspurException reason) {
            demand.refuse(reason);
            refused.accept(reason);
        }
    }
}
