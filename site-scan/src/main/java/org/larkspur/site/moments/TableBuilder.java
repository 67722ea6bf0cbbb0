package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.AuditedTable;
import org.larkspur.gate.EvidenceUpdate;
import org.larkspur.gate.MomentAudit;
import org.larkspur.gate.MomentSums;
import org.larkspur.gate.Pivots;
import org.larkspur.gate.TableEvidence;
import org.larkspur.kernels.gram.GramCorrection;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.scan.PassResult;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.scan.WideRows;

/** Takes one table of moments through its passes and the gate. It blocks during each pass. */
record TableBuilder(Scan scan, TableOverlaps overlaps, Request request, Fragment.Moments moments) {
    /** One more pass puts a pivot within 1e-8 of the last one's distance from the mean, so two are plenty. */
    private static final int MOST_REPEATS = 2;

    /** At the worst moment: the sums as the pass left them, and the audit's tallies. */
    private static final int DOUBLES_PER_CELL = 6;

    /** Evidence is copied before it is paid for, and on a larger table it could take tens of megabytes. */
    private static final int MOST_CELLS_WITH_EVIDENCE = 512 * 512;

    /** The memory of a build, apart from its accumulators, which the scan counts. */
    long bytes() {
        return (long) Double.BYTES * DOUBLES_PER_CELL * moments.resultRows() * moments.resultCols();
    }

    /** The same table of an earlier version, whose rows are the first so many of this one's. */
    record Beginning(AuditedTable table, TableEvidence evidence, long rows) {}

    /**
     * @param unshifted see {@link AuditedTable}
     * @param beginning its sums and evidence are used, but not its verdict: the gate judges the total
     * @param keeper is given the evidence on this table
     */
    KeptTable build(Optional<MomentTable> unshifted, Optional<Beginning> beginning, Consumer<TableEvidence> keeper) {
        Optional<MomentSums> earlier = beginning.map(known -> known.table().sums());
        MomentRows rows =
                new MomentRows(request, moments, beginning.map(Beginning::rows).orElse(0L));
        TableConsumer first = new TableConsumer(
                rows,
                earlier.map(sums -> new TableConsumer.Origin(
                                sums.left().pivots(), sums.right().pivots()))
                        .or(() -> scan.isSharded() ? samplePivots() : Optional.empty()));
        Optional<Refusal> refusal = firstPass(first).refusal().or(rows::refusal);
        if (refusal.isPresent()) {
            return KeptTable.refused(refusal.get());
        }
        return judge(
                earlier.isPresent() ? earlier.get().plus(first.sums()) : first.sums(), unshifted, beginning, keeper);
    }

    /** As {@link #build}, with the sums taken from a shared table. The gate then judges the job's own cells in the same way. */
    KeptTable derive(SharedTables.Origin origin, Consumer<TableEvidence> keeper) {
        MomentRows rows = new MomentRows(request, moments);
        CorrectionConsumer pass = new CorrectionConsumer(origin.source(), origin.choice(), rows);
        PassResult cohort = submit(pass);
        Optional<Refusal> refusal = cohort.refusal().or(rows::refusal);
        if (refusal.isPresent()) {
            return KeptTable.refused(refusal.get());
        } else if (cohort.rows() != origin.table().weights.rows()) {
            throw new IllegalStateException("a cohort has other rows than its shared table");
        }
        MomentSums sums = mended(new CorrectedTable(origin.table(), origin.choice(), pass.correction()));
        return judge(sums, Optional.empty(), Optional.empty(), keeper);
    }

    /** The memory of {@link #derive}. */
    long bytesToDerive(SharedTables.Origin origin) {
        long cells = (long) moments.resultRows() * moments.resultCols();
        return Math.max(
                bytes(),
                GramCorrection.bytes(moments.resultRows(), origin.table().ones() + 1) + 2L * Double.BYTES * cells);
    }

    /** The columns in which digits have cancelled are summed from the rows. */
    private MomentSums mended(CorrectedTable table) {
        MomentSums sums = table.sums();
        int[] columns = table.cancellingColumns(sums);
        if (columns.length == 0) {
            return sums;
        } else if (2 * columns.length > moments.resultCols()) {
            return sumAgain(sums);
        }
        double[] pivots = Pivots.fitted(sums.left());
        double[] ofColumns = new double[Panel.widthFor(columns.length + 1)];
        Arrays.setAll(ofColumns, i -> i < columns.length ? pivots[columns[i]] : 0);
        var narrow = new Fragment.Moments(
                moments.cohort(), moments.left(), moments.left().only(columns), moments.weight());
        TableConsumer again = new TableConsumer(
                new MomentRows(request, narrow), Optional.of(new TableConsumer.Origin(pivots, ofColumns)));
        submit(again);
        return table.mended(sums, pivots, columns, again.sums().cells());
    }

    /** The sums alone, which no gate has seen, of a symmetric table whose columns need no pivots. */
    MomentSums sumAboutZero() {
        double[] zeros = new double[Panel.widthFor(moments.resultCols())];
        TableConsumer table = new TableConsumer(
                new MomentRows(request, moments), Optional.of(new TableConsumer.Origin(zeros, zeros)));
        firstPass(table);
        return table.sums();
    }

    private KeptTable judge(
            MomentSums first,
            Optional<MomentTable> unshifted,
            Optional<Beginning> beginning,
            Consumer<TableEvidence> keeper) {
        MomentSums sums = first;
        for (int repeat = 0; repeat < MOST_REPEATS && misplaced(sums); repeat++) {
            sums = sumAgain(sums);
        }
        MomentAudit audit = new MomentAudit(
                request.rules(), sums, beginning.isPresent() ? evidenceOn(sums, beginning.get()) : TableEvidence.NONE);
        if (!audit.settled()) {
            submit(new AuditConsumer(new MomentRows(request, moments), audit));
        }
        AuditedTable table = new AuditedTable(audit, unshifted);
        if ((long) moments.resultRows() * moments.resultCols() <= MOST_CELLS_WITH_EVIDENCE) {
            keeper.accept(audit.evidence());
        }
        return new KeptTable(table.release(), Optional.of(table));
    }

    private TableEvidence evidenceOn(MomentSums all, Beginning beginning) {
        EvidenceUpdate update =
                new EvidenceUpdate(beginning.evidence(), beginning.table().sums(), all);
        if (!update.settled()) {
            submit(new EvidenceConsumer(new MomentRows(request, moments, beginning.rows()), update));
        }
        return update.conclude();
    }

    private PassResult firstPass(TableConsumer table) {
        long rows = request.rows(moments.cohort().base());
        Optional<WideRows> columns = table.rows.squaredColumns();
        if (columns.isEmpty()
                || table.rows.firstRow() > 0
                || scan.isSharded()
                || !OverlappingTables.paysFor(rows, moments.resultCols())) {
            return submit(table);
        }
        OverlapConsumer shared = new OverlapConsumer(table, columns.get(), overlaps, rows);
        try {
            return submit(shared);
        } finally {
            shared.leave();
        }
    }

    private Optional<TableConsumer.Origin> samplePivots() {
        PivotSampler sampler = new PivotSampler(request, moments);
        submit(sampler);
        return sampler.findings();
    }

    private static boolean misplaced(MomentSums sums) {
        return Pivots.misplaced(sums.left()) || Pivots.misplaced(sums.right()) || Pivots.moveCancels(sums);
    }

    private MomentSums sumAgain(MomentSums sums) {
        var origin = new TableConsumer.Origin(Pivots.fitted(sums.left()), Pivots.fitted(sums.right()));
        TableConsumer consumer = new TableConsumer(new MomentRows(request, moments), Optional.of(origin));
        submit(consumer);
        return consumer.sums();
    }

    private PassResult submit(ScanConsumer consumer) {
        return scan.submit(request, moments.cohort(), consumer).join();
    }
}
