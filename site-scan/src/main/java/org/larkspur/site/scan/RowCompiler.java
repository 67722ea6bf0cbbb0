package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Function;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.FilterEvidence;
import org.larkspur.gate.filter.InnerFilter;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.scan.VectorFunctions.Library;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.KeptName;
import org.larkspur.site.memory.KeptValue;
import org.larkspur.site.scan.RowGraph.Value;
import org.larkspur.site.store.Table;

/** Turns a {@link RowGraph} into a flat list of steps over reused registers. */
final class RowCompiler {
    /** What a cell of element-wise work costs, in the flops of a stacked product. */
    private static final int FLOPS_PER_CELL = 8;
    /** A step in one frame, and its place in a thread's schedule. */
    private static final int BYTES_OF_A_STEP = 64;

    private final Request request;
    private final CohortName cohort;
    private final RowGraph graph;
    private final Library mapping;
    private final Registers registers = new Registers();
    private final Map<Value, Integer> registerOf = new IdentityHashMap<>();
    private final List<Step.Unbound> steps = new ArrayList<>();
    private final Map<Integer, Double> constants = new HashMap<>();
    private final Map<InnerFilter, List<FilterEvidence>> filters = new HashMap<>();
    private final SequencedSet<PreparedTable> prepared = new LinkedHashSet<>();
    private final BufferNeeds footprint = new BufferNeeds();
    private long flops;
    private long bufferBytes;

    private long sharedBytes;

    RowCompiler(Request request, CohortName cohort, RowGraph graph, Library mapping) {
        this.mapping = mapping;
        this.graph = graph;
        this.request = request;
        this.cohort = cohort;
    }

    RowProgram compile(List<RowExpr> roots) {
        for (Value value : graph.inputsFirst()) {
            if (value.node.op() instanceof RowOp.Source source) {
                footprint.read(request.table(source.dataset()));
            }
            if (value.needed()) {
                compile(value);
            }
        }
        int[] outputs = new int[roots.size()];
        Arrays.setAll(outputs, i -> registerOf.get(graph.of(roots.get(i))));
        RowProgram.Code code = new RowProgram.Code(steps, registers, constants(), roots, outputs, prepared, footprint);
        return new RowProgram(request, code, filters, flops, bytes(), sharedBytes);
    }

    private LazyPart<Map<Integer, double[]>> constants() {
        return new LazyPart<>(() -> {
            Map<Integer, double[]> filled = new HashMap<>();
            constants.forEach((register, value) -> filled.put(register, Registers.constant(value)));
            return filled;
        });
    }

    private void compile(Value value) {
        int cols = value.node.cols();
        boolean scalar = cols == 1 && value.view != null && value.view.columns()[0] == ColumnView.CONSTANT;
        boolean stacked =
                cols == 1 && value.split != null && !value.split.folded().isEmpty();
        boolean inPlace = value.view == null && cellByCell(value);
        if (inPlace) {
            releaseInputs(value);
        }
        int out = scalar || stacked ? registers.takeUnused(1) : registers.take(cols);
        registerOf.put(value, out);
        charge((long) FLOPS_PER_CELL * cols, 0);
        if (scalar) {
            constants.put(out, value.view.scales()[0]);
        } else if (value.view != null) {
            read(value.view, out);
        } else if (value.narrowed != null) {
            DerivedTable narrowed = value.narrowed;
            charge(narrowed.flopsPerRow(), narrowed.bytesPerReader());
            steps.add(r -> CellSteps.derive(narrowed, r[out]));
        } else {
            compute(value, out);
        }
        if (value.kept) {
            keep(value.node, out);
        }
        for (InnerFilter filter : value.filters) {
            charge(0, FilterEvidence.BYTES * cols);
            List<FilterEvidence> total = filter.newEvidence(request.rules());
            filters.put(filter, total);
            steps.add(r -> new FilterStep(r[out], filter.newEvidence(request.rules()), total));
        }
        if (!inPlace) {
            releaseInputs(value);
        }
        releaseIfDone(value);
    }

    /** Such a step may write over its inputs. All the consumers' registers must fit in the cache beside the tile. */
    private boolean cellByCell(Value value) {
        RowOp op = value.node.op();
        return (op instanceof RowOp.Unary || op instanceof RowOp.Binary || op instanceof RowOp.Choose)
                && (square(value) || value.inputs.stream().allMatch(input -> input.node.cols() == value.node.cols()));
    }

    private boolean square(Value value) {
        return value.node.op() instanceof RowOp.Binary(BinaryOp function)
                && function == BinaryOp.POWER
                && constants.getOrDefault(registerOf.get(value.inputs.get(1)), 0.0) == 2;
    }

    private void releaseInputs(Value value) {
        for (Value input : value.inputs) {
            input.uses--;
            releaseIfDone(input);
        }
    }

    private void releaseIfDone(Value value) {
        int register = registerOf.get(value);
        if (value.uses == 0 && !value.root && !constants.containsKey(register)) {
            registers.giveBack(register);
        }
    }

    private void read(ColumnView view, int out) {
        if (view.dataset().isEmpty()) {
            steps.add(r -> CellSteps.constants(view.scales(), r[out]));
        } else {
            Table table = request.table(view.dataset().get());
            steps.add(r -> CellSteps.gather(table, view, r[out]));
        }
    }

    private void compute(Value value, int out) {
        RowExpr node = value.node;
        int cols = node.cols();
        int in = value.inputs.isEmpty() ? out : registerOf.get(value.inputs.getFirst());
        switch (node.op()) {
            case RowOp.Select(int[] columns) ->
                steps.add(r -> CellSteps.select(r[in], node.input(0).cols(), columns, r[out]));
            case RowOp.Fold(RowFold function) ->
                steps.add(r -> CellSteps.fold(function, r[in], node.input(0).cols(), r[out]));
            case RowOp.Unary(UnaryOp function) -> steps.add(r -> CellSteps.map(mapping, function, r[in], r[out], cols));
            case RowOp.Binary(BinaryOp function) -> zip(value, function, out);
            case RowOp.Choose _ ->
                overWidened(value, ins -> r -> CellSteps.choose(r[ins[0]], r[ins[1]], r[ins[2]], r[out], cols));
            case RowOp.Concat _ -> concat(value, out);
            case RowOp.Product(Matrix factor) -> multiply(value, factor, out);
            case RowOp.HeldBy(List<SiteId> sites) -> {
                double[] held = {sites.contains(request.site()) ? 1 : 0};
                steps.add(r -> CellSteps.constants(held, r[out]));
            }
            case RowOp.RandomFold fold -> {
                Table hashes = request.snapshot().keyHashes().get(cohort.keys());
                Optional.ofNullable(hashes).ifPresent(footprint::read);
                steps.add(r -> CellSteps.randomFold(fold, hashes, r[out]));
            }
            case RowOp.Perturbed(RowOp op, Perturbation how) -> perturb(value, op, how, in, out);
            case RowOp.Recall _ -> recall(node, out);
            case RowOp.Source _, RowOp.Constant _, RowOp.Keep _ ->
                throw new IllegalStateException("a view, or another name for its input");
        }
    }

    private void perturb(Value value, RowOp op, Perturbation how, int in, int out) {
        int cols = value.node.input(0).cols();
        switch (op) {
            case RowOp.Unary(UnaryOp function) ->
                steps.add(r -> PerturbedSteps.function(how, mapping, function, r[in], r[out], cols));
            case RowOp.Binary(BinaryOp function) ->
                overWidened(
                        value,
                        ins -> r ->
                                PerturbedSteps.binary(how, function, r[ins[0]], r[ins[1]], r[out], value.node.cols()));
            case RowOp.Product(Matrix factor)
            when how.movesWeights(factor) -> {
                multiply(value, how.halvedWeights(factor), out);
                steps.add(r -> PerturbedSteps.doubled(how, r[out], factor.cols()));
            }
            case RowOp.Product(Matrix factor) -> {
                charge((long) FLOPS_PER_CELL * factor.values().length, 0);
                steps.add(r -> PerturbedSteps.sums(how, r[in], factor, r[out]));
            }
            case RowOp.Fold(RowFold function)
            when function == RowFold.SUM -> perturb(value, new RowOp.Product(Matrix.filled(cols, 1, 1)), how, in, out);
            default -> steps.add(r -> PerturbedSteps.product(how, r[in], cols, r[out]));
        }
    }

    private void zip(Value value, BinaryOp function, int out) {
        int cols = value.node.cols();
        if (square(value)) {
            int in = registerOf.get(value.inputs.getFirst());
            steps.add(r -> CellSteps.zip(BinaryOp.MULTIPLY, r[in], r[in], r[out], cols));
        } else {
            overWidened(value, ins -> r -> CellSteps.zip(function, r[ins[0]], r[ins[1]], r[out], cols));
        }
    }

    /** Adds a step over the inputs' registers, after repeating single columns to the value's width. */
    private void overWidened(Value value, Function<int[], Step.Unbound> step) {
        int cols = value.node.cols();
        int[] ins = new int[value.inputs.size()];
        List<Integer> borrowed = new ArrayList<>(0);
        for (int i = 0; i < ins.length; i++) {
            int in = registerOf.get(value.inputs.get(i));
            int wide = value.inputs.get(i).node.cols() == cols ? in : registers.take(cols);
            if (wide != in) {
                borrowed.add(wide);
                steps.add(r -> CellSteps.spread(r[in], r[wide], cols));
            }
            ins[i] = wide;
        }
        steps.add(step.apply(ins));
        borrowed.forEach(registers::giveBack);
    }

    private void concat(Value value, int out) {
        int placed = 0;
        for (Value part : value.inputs) {
            int in = registerOf.get(part);
            int firstCol = placed;
            steps.add(r -> CellSteps.place(r[in], part.node.cols(), r[out], value.node.cols(), firstCol));
            placed += part.node.cols();
        }
    }

    private void multiply(Value value, Matrix factor, int out) {
        SplitOperand split = value.split;
        boolean adds = false;
        for (SplitOperand.Folded part : split.folded()) {
            PanelSource source = part.view().source();
            footprint.add(part.view());
            chargeProduct(source.cols(), part.at().length, factor);
            if (source instanceof PreparedTable table) {
                prepared.add(table);
            }
            steps.add(ProductStep.stacked(part.view(), factor, part.at(), out, adds));
            adds = true;
        }
        for (SplitOperand.Piece piece : split.rest()) {
            int cols = piece.operand().cols();
            int in = switch (piece.operand()) {
                case Operand.Computed(RowExpr expr, Optional<Operand> _) -> registerOf.get(graph.of(expr));
                case Operand.Prepared _ -> throw new IllegalStateException("it is always folded");
                case Operand.Gathered(Table table, ColumnView view) -> {
                    int borrowed = registers.take(cols);
                    steps.add(r -> CellSteps.gather(table, view, r[borrowed]));
                    registers.giveBack(borrowed);
                    yield borrowed;
                }
            };
            chargeProduct(cols, 0, factor);
            footprint.copy(ProductStep.panelColsFor(cols));
            steps.add(ProductStep.ofRegister(in, factor, piece.at(), out, adds));
            adds = true;
        }
    }

    private void chargeProduct(int inputCols, int rowsKept, Matrix factor) {
        sharedBytes += ProductStep.sharedBytes(inputCols, rowsKept, factor);
        charge(2L * inputCols * factor.cols(), ProductStep.bytes(factor));
    }

    private void recall(RowExpr node, int out) {
        KeptValue kept = request.kept().find(nameOf(node)).orElseThrow(Declined::forgotten);
        charge(0, pageBytes(node));
        steps.add(r -> new RecallStep(kept, r[out], node.cols()));
    }

    private void keep(RowExpr node, int in) {
        charge(0, pageBytes(node));
        int blocks = Math.toIntExact(Math.ceilDiv(cohort.rows(), Table.BLOCK_ROWS));
        request.drafts()
                .start(nameOf(node), blocks)
                .ifPresent(draft -> steps.add(r -> new KeepStep(draft, r[in], node.cols())));
    }

    private KeptName nameOf(RowExpr node) {
        return new KeptName(node.lineage(), node.cols(), cohort);
    }

    private static long pageBytes(RowExpr node) {
        return (long) Table.BLOCK_ROWS * node.cols() * Double.BYTES;
    }

    private long bytes() {
        return registers.bytes() + bufferBytes + (long) BYTES_OF_A_STEP * steps.size();
    }

    /** Counts a cost before anything is allocated for it. */
    private void charge(long moreFlops, long moreBytes) {
        flops += moreFlops;
        bufferBytes += moreBytes;
        ConsumerLimits.check(flops, sharedBytes + bytes());
    }
}
