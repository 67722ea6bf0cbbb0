package org.larkspur.accuracy;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.accuracy.tables.ProductSpan;
import org.larkspur.accuracy.tables.ReleasedCells;
import org.larkspur.accuracy.tables.SpannedTable;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.Question;

/**
 * Spares a solver its round trips once the sites' products with their X'X span the columns that they withheld. It asks nothing of its
 * own, and answers nothing but such products.
 *
 * <p>A replay must get the answers of the first run. So a question that went to the sites goes there again, and nothing is forgotten.
 */
final class SpannedProducts implements ReplySource {
    /** Enough for runs that each have columns of their own. */
    private static final int MOST_SOLVERS = 8;

    private static final long MOST_CELLS = 1 << 22;

    /** A job that accepts fewer digits is unstable, as a rule, and would magnify a coarser table's errors too. */
    private static final double LOOSEST_TOLERANCE = 1e-9;

    private final ReplySource source;
    private final double tolerance;
    private final Deque<Table> tables = new ArrayDeque<>();
    private final Map<Object, Solver> solvers = new HashMap<>();
    private final Set<Lineage> askedOfSites = new HashSet<>();
    private boolean hasAnswered;

    private record Table(Fragment.Moments asked, Combined.Tabled reply) {
        long cells() {
            return reply.bytes() / Double.BYTES;
        }
    }

    /** The products with one X'X. It has a span or a table, or neither if it will never have one. */
    private static final class Solver {
        private Optional<ProductSpan> span = Optional.empty();
        private Optional<SpannedTable> table = Optional.empty();

        long cells() {
            return span.map(ProductSpan::cells)
                    .or(() -> table.map(SpannedTable::cells))
                    .orElse(0L);
        }
    }

    SpannedProducts(ReplySource source, double tolerance) {
        this.tolerance = Math.min(tolerance, LOOSEST_TOLERANCE);
        this.source = source;
    }

    boolean hasAnswered() {
        return hasAnswered;
    }

    @Override
    public List<Combined> answer(Round round) throws InterruptedException {
        Map<Round.Request, Combined> replies = new IdentityHashMap<>();
        round.requests().forEach(request -> spanned(request.question()).ifPresent(own -> replies.put(request, own)));
        hasAnswered |= !replies.isEmpty();
        Round rest = round.without(replies::containsKey);
        List<Combined> told = source.answer(rest);
        // The other runs' vectors are nearly the first one's.
        Set<Solver> taught = new HashSet<>();
        for (int i = 0; i < told.size(); i++) {
            replies.put(rest.requests().get(i), told.get(i));
            note(rest.requests().get(i).question(), told.get(i), taught);
        }
        taught.stream().filter(solver -> solver.table.isPresent()).forEach(solver -> solver.span = Optional.empty());
        if (!told.isEmpty() && !(tables.isEmpty() && solvers.isEmpty())) {
            MemoryAccount.current().hold(this, cellsOfSolvers() + cellsOfTables());
        }
        return round.requests().stream().map(replies::get).toList();
    }

    private Optional<Combined> spanned(Question question) {
        return productIn(question)
                .filter(_ -> !askedOfSites.contains(question.lineage()))
                .flatMap(product -> Optional.ofNullable(solvers.get(keyOf(product)))
                        .flatMap(solver -> solver.table)
                        .flatMap(table -> table.times(product.factor())
                                .map(value -> new Combined.Spanned(
                                        new Total(value.cells(), value.sizes().values()), table, product.factor()))));
    }

    private void note(Question question, Combined reply, Set<Solver> taught) {
        if (question.fragment() instanceof Fragment.Moments asked
                && ReleasedCells.isSquareAndWide(asked)
                && reply instanceof Combined.Tabled table
                && tables.stream().noneMatch(known -> known.asked.equals(asked))
                && Arrays.stream(table.total().sum().values()).anyMatch(Double::isNaN)) {
            tables.addFirst(new Table(asked, table));
            while (cellsOfTables() > MOST_CELLS) {
                tables.removeLast();
            }
        }
        productIn(question).ifPresent(product -> {
            Solver solver = solverOf(product);
            if (solver.span.isPresent()
                    && askedOfSites.add(question.lineage())
                    && reply instanceof Combined.Summed summed
                    && taught.add(solver)) {
                solver.table =
                        solver.span.get().add(product.factor(), summed.total().sum());
            }
        });
    }

    private Solver solverOf(Fragment.KeptGramProduct product) {
        Solver solver = solvers.get(keyOf(product));
        if (solver != null) {
            return solver;
        }
        solver = new Solver();
        if (solvers.size() < MOST_SOLVERS && cellsOfSolvers() < MOST_CELLS) {
            solver.span = tables.stream()
                    .flatMap(table -> releasedOf(product, table).stream())
                    .findFirst()
                    .flatMap(released -> ProductSpan.beside(released, new Noise(0, false), tolerance));
            solvers.put(keyOf(product), solver);
        }
        return solver;
    }

    private static Optional<ReleasedCells> releasedOf(Fragment.KeptGramProduct product, Table table) {
        Combined.Tabled reply = table.reply;
        double[] sizes = reply.total().magnitudes().clone();
        reply.total().balances().ifPresent(more -> Arrays.setAll(sizes, i -> Math.max(sizes[i], more.values()[i])));
        MomentTable moments = new MomentTable(
                reply.leftPivot(), reply.rightPivot(), reply.total().sum());
        return ReleasedCells.of(product, table.asked, moments, sizes);
    }

    private static Optional<Fragment.KeptGramProduct> productIn(Question question) {
        return question.fragment() instanceof Fragment.KeptGramProduct product
                        && question.checks().isEmpty()
                        && product.factor().cols() == 1
                        && ReleasedCells.isSquareAndWide(product)
                ? Optional.of(product)
                : Optional.empty();
    }

    private static Object keyOf(Fragment.KeptGramProduct product) {
        return List.of(product.cohort(), product.operands());
    }

    private long cellsOfSolvers() {
        return solvers.values().stream().mapToLong(Solver::cells).sum();
    }

    private long cellsOfTables() {
        return tables.stream().mapToLong(Table::cells).sum();
    }
}
