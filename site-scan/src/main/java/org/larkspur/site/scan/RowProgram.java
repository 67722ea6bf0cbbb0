package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.FilterEvidence;
import org.larkspur.gate.filter.FilterTallies;
import org.larkspur.gate.filter.InnerFilter;
import org.larkspur.kernels.scan.VectorFunctions;

/** Evaluates some expressions on each tile of one pass, and counts the rows of the filters inside them. */
public final class RowProgram {
    private final Request request;
    private final Code code;
    private final Map<InnerFilter, List<FilterEvidence>> filters;
    private final long flopsPerRow;
    private final long bytesPerFrame;
    private final long sharedBytes;

    /** @param constants registers that hold one number throughout, and are shared by all frames */
    record Code(
            List<Step.Unbound> steps,
            Registers registers,
            LazyPart<Map<Integer, double[]>> constants,
            List<RowExpr> roots,
            int[] outputs,
            SequencedSet<PreparedTable> prepared,
            BufferNeeds footprint) {}

    RowProgram(
            Request request,
            Code code,
            Map<InnerFilter, List<FilterEvidence>> filters,
            long flopsPerRow,
            long bytesPerFrame,
            long sharedBytes) {
        this.request = request;
        this.code = code;
        this.filters = filters;
        this.flopsPerRow = flopsPerRow;
        this.bytesPerFrame = bytesPerFrame;
        this.sharedBytes = sharedBytes;
    }

    /**
     * For values that are compared, such as filters.
     *
     * @throws Declined if the program is too large, or recalls a value that is not held
     */
    public static RowProgram compile(Request request, Cohort cohort, List<RowExpr> roots) {
        return compile(request, cohort, roots, List.of(), roots);
    }

    /** @param alongside expressions whose values are not wanted, but whose keeps and filters are */
    public static RowProgram compile(Request request, Cohort cohort, List<RowExpr> roots, List<RowExpr> alongside) {
        return compile(request, cohort, roots, alongside, List.of());
    }

    /** @param compared the roots whose values are compared, and not added up */
    public static RowProgram compile(
            Request request, Cohort cohort, List<RowExpr> roots, List<RowExpr> alongside, List<RowExpr> compared) {
        RowGraph graph = new RowGraph(request, roots, alongside, compared);
        return new RowCompiler(request, request.nameOf(cohort), graph, VectorFunctions::map).compile(roots);
    }

    /** For all the rows of a dataset. It is slower, but unless it has a product, every pass gives the same bits. */
    static RowProgram repeatable(Request request, DatasetName base, List<RowExpr> roots) {
        RowGraph graph = new RowGraph(request, roots, List.of(), List.of());
        return new RowCompiler(request, request.nameOf(Cohort.allOf(base)), graph, VectorFunctions::mapByDefinition)
                .compile(roots);
    }

    /** Whether it computes, counts and keeps nothing. */
    boolean isEmpty() {
        return code.steps().isEmpty();
    }

    public long flopsPerRow() {
        return flopsPerRow;
    }

    /** Those that its products are taken on. Their arithmetic is not in {@link #flopsPerRow}. */
    SequencedSet<PreparedTable> preparedTables() {
        return code.prepared();
    }

    public long bytesPerFrame() {
        return bytesPerFrame;
    }

    /** What the first frame allocates for them all. */
    public long sharedBytes() {
        return sharedBytes;
    }

    /** With a block of every dataset that its expressions name. Read it only. */
    public BufferNeeds footprint() {
        return code.footprint();
    }

    public Frame newFrame() {
        return new Frame();
    }

    /** What rule 5 says of the filters inside some of the program's expressions, once every frame has finished. */
    public Optional<Refusal> refusal(List<RowExpr> exprs) {
        return tallies().refusal(request.rules(), request, exprs);
    }

    /** The evidence behind {@link #refusal}, itself and not a copy. */
    public FilterTallies tallies() {
        FilterTallies tallies = new FilterTallies();
        filters.forEach(tallies::put);
        return tallies;
    }

    /** One accumulator's registers. */
    public final class Frame {
        private final double[][] registers =
                code.registers().allocate(code.constants().get());
        private final Step[] steps = new Step[code.steps().size()];

        private Frame() {
            Arrays.setAll(steps, i -> code.steps().get(i).bind(registers));
        }

        /** Has the frame run on every tile, with its products stacked with other consumers'. */
        void join(TileSchedule schedule) {
            for (Step step : steps) {
                step.join(schedule);
            }
        }

        /** Runs the frame by itself. */
        public void run(Tile tile) {
            for (Step step : steps) {
                tile.checkCancelled();
                step.run(tile);
            }
        }

        /** A root's values on the last tile, row-major. The array is the same for every tile: read it only. */
        public double[] values(int root) {
            return registers[code.outputs()[root]];
        }

        double[] values(RowExpr root) {
            return values(code.roots().indexOf(root));
        }

        public void finish() {
            for (Step step : steps) {
                step.finish();
            }
        }
    }
}
