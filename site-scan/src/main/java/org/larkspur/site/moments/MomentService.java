package org.larkspur.site.moments;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.TableLimit;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.AuditSample;
import org.larkspur.gate.AuditedTable;
import org.larkspur.gate.CurvatureAudit;
import org.larkspur.gate.KeptProduct;
import org.larkspur.gate.ReleaseGate;
import org.larkspur.gate.Rules;
import org.larkspur.gate.TableEvidence;
import org.larkspur.gate.TableOutline;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.site.memory.BuildQueue;
import org.larkspur.site.memory.SharedBuilds;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.scan.PlainAggregates;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.store.ColumnSets;
import org.larkspur.site.store.Table;

/**
 * Answers the fragments that rest on a table of moments. Each request that has to wait gets a virtual thread, so a build
 * reads as the sequence of passes that it is.
 */
public final class MomentService {
    private static final int MOST_FACTOR_COLUMNS = 16;

    /** A narrower table is small enough to stay in the cache. */
    private static final int FEWEST_COLUMNS_PARKED = 100;

    /** A bound is found before its thread does anything else, so a small one need not wait behind the builds. */
    private static final long BYTES_OF_ANY_THREAD = 8L << 20;

    /** It serves only after an append, so it has a small part of the tables' memory, and makes way for them. */
    private static final long MOST_BYTES_OF_EVIDENCE = 32L << 20;

    private static final Executor WAITERS =
            task -> Thread.ofVirtual().name("moments").start(task);

    /** @param owner the attempt, if the fragment keeps or recalls a value of its own */
    private record Key(DataVersion version, Lineage fragment, Rules rules, Optional<AttemptId> owner) {}

    private final Scan scan;
    private final PlainAggregates plain;
    private final BuildQueue queue;
    private final SolverTables solvers;
    private final SampleRows sampleRows = new SampleRows();
    private final TableOverlaps overlaps = new TableOverlaps();
    private final SharedBuilds<Key, KeptTable> tables;
    private final SharedTables shared;
    private final SharedBuilds<Key, TableEvidence> evidence;
    private final SharedBuilds<Key, AuditSample> auditSamples;

    /** The releases that steps still hold. They have paid for one copy, even if the cache drops the table and it is built again. */
    private final Cache<Key, Verdict> held =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    public MomentService(Scan scan, PlainAggregates plain, WorkMemory memory) {
        this.scan = scan;
        this.plain = plain;
        this.solvers = new SolverTables(scan);
        this.queue = memory.buildQueue;
        this.evidence = new SharedBuilds<>(memory.tables, MOST_BYTES_OF_EVIDENCE, TableEvidence::bytes, () -> false);
        this.tables = new SharedBuilds<>(memory.tables, memory.tables.limit(), KeptTable::bytes, this::dropsLessUseful);
        this.shared = new SharedTables(
                scan, overlaps, plain.slowPaths(), memory, () -> dropsLessUseful() || tables.dropsColdest());
        this.auditSamples = new SharedBuilds<>(memory.auditSamples, AuditSample::bytes);
    }

    private boolean dropsLessUseful() {
        return shared.dropsUnwanted() || evidence.dropsColdest();
    }

    /** The future stays open for as long as a build reads the request's snapshot, even if the attempt is discarded. */
    public CompletableFuture<Verdict> evaluate(Request request, Fragment.Moments moments) {
        Key key = keyOf(request, moments);
        if (uses(moments, RowOp.Keep.class)) {
            tables.forget(key);
        }
        Optional<KeptTable> ready = tables.ready(key);
        if (ready.isPresent()) {
            return CompletableFuture.completedFuture(oneCopyOf(key, ready.get()));
        }
        return fits(moments)
                ? CompletableFuture.supplyAsync(
                        () -> oneCopyOf(key, parked(request, moments, table(request, moments))), WAITERS)
                : CompletableFuture.completedFuture(new Verdict.Refused(Refusal.TOO_LARGE));
    }

    private Verdict oneCopyOf(Key key, KeptTable table) {
        return key.owner().isEmpty() && table.whole().isPresent()
                ? held.get(key, _ -> table.verdict())
                : table.verdict();
    }

    /** From the kept table where that is accurate and the gate can tell without a pass; otherwise in a pass. */
    public CompletableFuture<Verdict> evaluate(Request request, Fragment.KeptGramProduct product) {
        return CompletableFuture.supplyAsync(
                () -> fromTable(request, product).orElseGet(() -> inPass(request, product)), WAITERS);
    }

    /** From the kept table of the design's columns. */
    public CompletableFuture<Verdict> evaluate(Request request, Fragment.Curvature curvature) {
        return CompletableFuture.supplyAsync(() -> bound(request, curvature), WAITERS);
    }

    private Verdict bound(Request request, Fragment.Curvature curvature) {
        CurvatureTable source = CurvatureTable.of(curvature);
        if (!fits(source.moments()) || source.bytes() > WorkMemory.LARGEST_BUILD) {
            return new Verdict.Refused(Refusal.TOO_LARGE);
        }
        Supplier<Verdict> exactSums =
                () -> plain.evaluate(request, curvature.cohort(), List.of(CurvatureTable.sumsBehind(curvature)))
                        .join()
                        .getFirst();
        KeptTable kept = table(request, source.moments());
        if (kept.whole().isEmpty()) {
            return kept.verdict();
        }
        Supplier<Verdict> audit =
                () -> new CurvatureAudit(request.rules(), kept.whole().get(), source.design()).verdict(exactSums);
        return source.bytes() <= BYTES_OF_ANY_THREAD
                ? audit.get()
                : queue.run(request.analyst(), source.bytes(), () -> 1, audit);
    }

    private Verdict inPass(Request request, Fragment.KeptGramProduct product) {
        Verdict cross = plain.evaluate(request, product.cohort(), List.of(product.asCross()))
                .join()
                .getFirst();
        return ReleaseGate.withRepeatedTerms(
                cross, request.rows(product.cohort().base()));
    }

    private Optional<Verdict> fromTable(Request request, Fragment.KeptGramProduct product) {
        if (product.factor().cols() > MOST_FACTOR_COLUMNS || uses(product, RowOp.Keep.class)) {
            return Optional.empty();
        }
        SolverTables.OfAttempt own = solvers.of(request.kept());
        Optional<ComputedProduct> computed = own.recognize(product);
        if (computed.isEmpty()) {
            return ofStored(request, product);
        }
        Fragment.Moments moments = computed.get().table();
        return fits(moments)
                ? own.table(keyOf(request, moments), moments.resultCols())
                        .times(request, computed.get(), product.factor(), () -> inRange(request, moments))
                        .map(Verdict.class::cast)
                : Optional.empty();
    }

    /** A burst pushes the table out of the cache before its solver begins, and it would cost two passes to build again. */
    private KeptTable parked(Request request, Fragment.Moments moments, KeptTable table) {
        if (moments.resultCols() > FEWEST_COLUMNS_PARKED && SharedTables.isOfOwnColumns(moments)) {
            table.whole()
                    .filter(AuditedTable::inRange)
                    .ifPresent(whole -> solvers.of(request.kept())
                            .table(keyOf(request, moments), moments.resultCols())
                            .park(request.kept(), whole));
        }
        return table;
    }

    private Optional<AuditedTable> inRange(Request request, Fragment.Moments moments) {
        return table(request, moments).whole().filter(AuditedTable::inRange);
    }

    private Optional<Verdict> ofStored(Request request, Fragment.KeptGramProduct product) {
        Optional<ColumnView> left = ColumnView.of(product.left()).filter(view -> view.isFaithful(request));
        Optional<ColumnView> right = ColumnView.of(product.right()).filter(view -> view.isFaithful(request));
        Set<DatasetName> datasets = RowExpr.datasetsOf(List.of(product.left(), product.right()));
        if (left.isEmpty() || right.isEmpty() || datasets.size() != 1) {
            return Optional.empty();
        }
        DatasetName dataset = datasets.iterator().next();
        Table rows = request.table(dataset);
        int[] columns = columnsToSquare(left.get(), right.get(), rows.cols());
        RowExpr all = RowExpr.source(dataset, rows.cols());
        RowExpr source = columns.length == rows.cols() ? all : all.select(columns);
        var moments = new Fragment.Moments(product.cohort(), source, source, product.weight());
        if (!fits(moments)) {
            return Optional.empty();
        }
        return inRange(request, moments)
                .map(whole -> {
                    AuditSample sample = auditSample(request, moments, whole);
                    var cells = sampleRows.reader(
                            keyOf(request, moments), sample.rows(), row -> rows.uncheckedRow(row, columns));
                    return new KeptProduct(
                            new TableOutline(whole),
                            whole.rowReader(),
                            sample,
                            cells,
                            among(columns, left.get()),
                            true);
                })
                .flatMap(kept -> {
                    try {
                        return kept.times(among(columns, right.get()), product.factor(), request.rules());
                    } catch (InternalError | IndexOutOfBoundsException | UncheckedIOException damaged) {
                        // A row of the sample could not be read or decoded. A pass will mark the table as corrupt.
                        return Optional.empty();
                    }
                });
    }

    /** All the dataset's, whose table serves every other view of it, unless these views read only a few. */
    private static int[] columnsToSquare(ColumnView left, ColumnView right, int cols) {
        BitSet read = ColumnSets.of(left.columns());
        read.or(ColumnSets.of(right.columns()));
        return (!read.isEmpty() && ColumnSets.areFew(read, cols) ? read.stream() : IntStream.range(0, cols)).toArray();
    }

    /** The view, with its columns numbered by their places in that ascending list. */
    private static ColumnView among(int[] columns, ColumnView view) {
        int[] places = Arrays.stream(view.columns())
                .map(col -> col == ColumnView.CONSTANT ? col : Arrays.binarySearch(columns, col))
                .toArray();
        return new ColumnView(view.dataset(), places, view.shifts(), view.scales(), view.exact(), view.rescaled());
    }

    private static boolean fits(Fragment.Moments moments) {
        return TableLimit.admits(moments.left().cols(), moments.right().cols());
    }

    private KeptTable table(Request request, Fragment.Moments moments) {
        Key key = keyOf(request, moments);
        return tables.get(key, request::cancelled, jobs -> {
            Fragment.Moments bare = moments.with(
                    moments.cohort(),
                    List.of(
                            ColumnView.behindShifts(moments.left()),
                            ColumnView.behindShifts(moments.right()),
                            moments.weight()));
            Optional<Answer> unshifted = bare.equals(moments)
                    ? Optional.empty()
                    : Optional.of(table(request, bare).verdict().answer());
            if (unshifted.orElse(null) instanceof Refusal refusal) {
                return KeptTable.refused(refusal);
            }
            TableBuilder builder = new TableBuilder(scan, overlaps, consumerOf(request, key), moments);
            Supplier<KeptTable> fromRows = () -> queue.run(
                    request.analyst(),
                    builder.bytes(),
                    jobs,
                    () -> builder.build(
                            unshifted.map(MomentTable.class::cast),
                            beginningOf(request, moments, key),
                            found -> keep(key, found)));
            if (unshifted.isPresent() || beginningOf(request, moments, key).isPresent()) {
                return fromRows.get();
            }
            return shared.serve(
                    request,
                    moments,
                    origin -> origin.map(from -> queue.run(
                                    request.analyst(),
                                    builder.bytesToDerive(from),
                                    jobs,
                                    () -> builder.derive(from, found -> keep(key, found))))
                            .orElseGet(fromRows));
        });
    }

    /** The longest table that is still kept, of a version to which rows have only been added at the end since. */
    private Optional<TableBuilder.Beginning> beginningOf(Request request, Fragment.Moments moments, Key key) {
        if (key.owner().isPresent()) {
            return Optional.empty();
        }
        Set<Table.Earlier> versions =
                new HashSet<>(request.table(moments.cohort().base()).beginnings());
        RowExpr.datasetsOf(moments.roots())
                .forEach(dataset -> versions.retainAll(request.table(dataset).beginnings()));
        return versions.stream()
                .flatMap(earlier -> beginningAt(earlier, key).stream())
                .max(Comparator.comparingLong(TableBuilder.Beginning::rows));
    }

    private Optional<TableBuilder.Beginning> beginningAt(Table.Earlier earlier, Key now) {
        Key then = new Key(earlier.version(), now.fragment(), now.rules(), now.owner());
        return tables.ready(then)
                .flatMap(KeptTable::whole)
                .filter(AuditedTable::takesMoreRows)
                .map(table -> new TableBuilder.Beginning(
                        table, evidence.ready(then).orElse(TableEvidence.NONE), earlier.rows()));
    }

    private void keep(Key key, TableEvidence found) {
        if (key.owner().isEmpty() && !found.isEmpty()) {
            evidence.keep(key, found);
        }
    }

    private AuditSample auditSample(Request request, Fragment.Moments moments, AuditedTable whole) {
        Key key = keyOf(request, moments);
        return auditSamples.get(key, request::cancelled, _ -> {
            Request consumer = consumerOf(request, key);
            AuditSampler pass = new AuditSampler(
                    new MomentRows(consumer, moments), whole.side(), AuditSampler.LARGEST_SAMPLE, false);
            scan.submit(consumer, moments.cohort(), pass).join();
            return pass.auditSample();
        });
    }

    /** A build that other attempts may be waiting for must outlive the one that began it. */
    private static Request consumerOf(Request request, Key key) {
        return key.owner().isPresent() ? request : request.shared();
    }

    private static Key keyOf(Request request, Fragment.Moments moments) {
        return new Key(
                request.snapshot().version(),
                moments.lineage(),
                request.rules(),
                isShared(moments) ? Optional.empty() : Optional.of(request.attempt()));
    }

    /** Whether all the attempts that ask for this table get one copy of it. */
    public static boolean isShared(Fragment.Moments moments) {
        return !uses(moments, RowOp.Keep.class) && !uses(moments, RowOp.Recall.class);
    }

    private static boolean uses(Fragment fragment, Class<? extends RowOp> op) {
        return RowExpr.inputsFirst(fragment.roots()).stream().anyMatch(node -> op.isInstance(node.op()));
    }
}
