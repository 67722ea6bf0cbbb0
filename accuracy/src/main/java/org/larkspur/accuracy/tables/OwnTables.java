package org.larkspur.accuracy.tables;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;

/** The wide X'X that the script's own run has asked for or multiplied with, which can stand in for its perturbed runs'. */
public final class OwnTables {
    /** A narrower table costs the sites no more than a few sums do. */
    static final int FEWEST_COLUMNS = 17;

    private static final int TABLES_REMEMBERED = 16;

    private final Predicate<RowExpr> isExact;
    private final boolean standIn;
    private final Deque<Fragment> tables = new ArrayDeque<>();
    private final Lru<RowExpr, Design> designs = new Lru<>(TABLES_REMEMBERED);
    private final ColumnSizes sizes = new ColumnSizes();
    private final OwnSums sums;
    private final Set<Columns> stoodIn = new HashSet<>();

    /** One of them, and how far a perturbed run's cells are from its own. */
    record Twin(Fragment own, List<CellErrors> errors) {}

    /** What a table and the products with it have in common. */
    private record Columns(Cohort cohort, RowExpr columns) {
        static Columns of(Fragment table) {
            return new Columns(table.cohort(), columnsOf(table));
        }
    }

    /** @param isExact whether a recipe has the same bits in every engine */
    public static OwnTables standingIn(Predicate<RowExpr> isExact) {
        return new OwnTables(isExact, true);
    }

    /** For runs that are each to have tables of their own. */
    public static OwnTables none() {
        return new OwnTables(_ -> false, false);
    }

    private OwnTables(Predicate<RowExpr> isExact, boolean standIn) {
        this.isExact = isExact;
        this.standIn = standIn;
        this.sums = new OwnSums(isExact, sizes);
    }

    /** Whether it is the unweighted X'X of many columns, or a product with that. */
    public static boolean isWideTable(Fragment fragment) {
        List<RowExpr> operands = fragment.operands();
        return (fragment instanceof Fragment.Moments || fragment instanceof Fragment.KeptGramProduct)
                && operands.getFirst().cols() >= FEWEST_COLUMNS
                && operands.getFirst().equals(operands.get(1))
                && operands.getLast().equals(RowExpr.ONE);
    }

    public void asks(Question question, ToLongFunction<DatasetName> rowsOf) {
        Fragment fragment = question.fragment();
        if (standIn) {
            sums.asks(question, rowsOf);
        }
        if (standIn
                && isWideTable(fragment)
                && tables.stream().noneMatch(known -> areAlike(known, fragment) && hasColumnsOf(known, fragment))
                && fragment.cohort().filters().stream().allMatch(isExact)) {
            tables.addFirst(fragment);
            if (tables.size() > TABLES_REMEMBERED) {
                tables.removeLast();
            }
        }
    }

    public void isTold(Question question, Reply reply) {
        Fragment fragment = question.fragment();
        if (!standIn) {
            return;
        } else if (isWideTable(fragment) && reply instanceof Reply.Table(MomentTable table, Optional<Matrix> _)) {
            sizes.noteTable(fragment.cohort(), columnsOf(fragment), designOf(columnsOf(fragment)), table);
            sums.hasRows(fragment.cohort(), ColumnSizes.rowsIn(table));
        } else if (reply instanceof Reply.Value(Matrix cells, Optional<Matrix> _)) {
            sums.isTold(question, cells);
        }
    }

    public OwnSums sums() {
        return sums;
    }

    public boolean haveStoodIn() {
        return !stoodIn.isEmpty() || sums.haveStoodIn();
    }

    /** Then its cells are known to be continuous in all that rounding moves. */
    public boolean isStandingIn(Question own) {
        return isWideTable(own.fragment()) ? stoodIn.contains(Columns.of(own.fragment())) : sums.isStandingIn(own);
    }

    /** The nearest, since the script may have several that differ only in their numbers. */
    Optional<Twin> twinOf(Fragment perturbed, Draw draw) {
        List<Fragment> alike =
                tables.stream().filter(own -> areAlike(own, perturbed)).toList();
        if (alike.isEmpty()) {
            return Optional.empty();
        }
        Design theirs = designs.find(columnsOf(perturbed)).orElseGet(() -> Design.of(columnsOf(perturbed)));
        return alike.stream()
                .flatMap(own -> CellErrors.between(designOf(columnsOf(own)), theirs, isExact, draw.amplification())
                        .map(errors -> new Twin(own, errors))
                        .stream())
                .min(Comparator.comparingDouble(twin -> CellErrors.total(twin.errors)));
    }

    /** Empty if they are too large, or the table does not tell how large. */
    Optional<TableErrors> errorsOf(Twin twin, MomentTable table, Draw draw) {
        List<ColumnSizes.Size> known = ColumnSizes.in(table);
        return ColumnSizes.lacksOneThatItNeeds(table, known)
                ? Optional.empty()
                : errorsOf(twin, known, Optional.empty(), ColumnSizes.rowsIn(table), draw);
    }

    /** Empty too if the script's replies have not told the size of some column. */
    Optional<TableErrors> errorsOfProducts(Twin twin, Draw draw) {
        RowExpr columns = columnsOf(twin.own);
        return sizes.rows(twin.own.cohort(), columns)
                .flatMap(rows -> sizes.of(twin.own.cohort(), designOf(columns))
                        .flatMap(known ->
                                errorsOf(twin, known, sums.meansOf(twin.own.cohort(), designOf(columns)), rows, draw)));
    }

    private Optional<TableErrors> errorsOf(
            Twin twin, List<ColumnSizes.Size> known, Optional<double[]> means, double rows, Draw draw) {
        return TableErrors.of(
                twin.errors, known, means, rows, twin.own.lineage().a(), draw);
    }

    void standsIn(Twin twin) {
        stoodIn.add(Columns.of(twin.own));
    }

    private Design designOf(RowExpr columns) {
        return designs.find(columns).orElseGet(() -> designs.keep(columns, Design.of(columns)));
    }

    private static boolean areAlike(Fragment one, Fragment other) {
        return one.getClass() == other.getClass()
                && one.cohort().equals(other.cohort())
                && columnsOf(one).cols() == columnsOf(other).cols();
    }

    private static boolean hasColumnsOf(Fragment one, Fragment other) {
        return columnsOf(one).equals(columnsOf(other));
    }

    static RowExpr columnsOf(Fragment fragment) {
        return fragment.operands().getFirst();
    }
}
