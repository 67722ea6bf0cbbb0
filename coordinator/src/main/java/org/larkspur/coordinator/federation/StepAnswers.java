package org.larkspur.coordinator.federation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.sums.CellSum;
import org.larkspur.coordinator.sums.TableSum;
import org.larkspur.language.value.MemoryAccount;

/**
 * Takes in the answers to one step as they arrive, and has the job pay for them before they are asked for. Those that can be added are,
 * and the sum stands in for each. It believes answers only at the pinned version, and only in the shapes that were asked.
 */
final class StepAnswers {
    /** @param occurrence a step may ask a site for one fragment twice, with different checks */
    private record Asked(Lineage fragment, int occurrence) {}

    /** One fragment, with all the sites that are asked for it. */
    private record Slot(Fragment fragment, Map<SiteId, DataVersion> versions) {
        TableSums.Key key() {
            return new TableSums.Key(fragment.lineage(), versions);
        }
    }

    private final Map<SiteId, DataVersion> versions;
    private final Map<SiteId, List<Slot>> bySite = new HashMap<>();
    private final List<Slot> slots;
    private final TableSums shared;
    private final boolean adds;
    private final MemoryAccount memory;
    private Map<Slot, TableSum> tables = Map.of();
    private boolean paid;

    /** Whether some site's table has other bits than the shared sum holds, as it may once the site has built it anew, or the sum is spoilt. */
    private volatile boolean diverged;

    /** The sites that have confirmed a table of which there is no copy. */
    private final Set<SiteId> uncopied = ConcurrentHashMap.newKeySet();

    StepAnswers(
            Map<SiteId, Work> work,
            Map<SiteId, DataVersion> versions,
            TableSums shared,
            boolean adds,
            MemoryAccount memory) {
        this.versions = versions;
        this.shared = shared;
        this.adds = adds;
        this.memory = memory;
        Map<Asked, Slot> all = new HashMap<>();
        work.forEach((site, own) -> {
            Map<Lineage, Integer> seen = new HashMap<>();
            List<Slot> asked = own.fragments().stream()
                    .map(fragment -> all.computeIfAbsent(
                            new Asked(fragment.lineage(), seen.merge(fragment.lineage(), 1, Integer::sum)),
                            _ -> new Slot(fragment, new HashMap<>())))
                    .toList();
            asked.forEach(slot -> slot.versions.put(site, versions.get(site)));
            bySite.put(site, asked);
        });
        slots = List.copyOf(all.values());
    }

    /** @param payer stands for the answers in the job's account, until the next step */
    ReplyCollector.Intake beginTry(Object payer) throws InterruptedException {
        Map<Slot, TableSum> tableSums = new IdentityHashMap<>();
        Map<TableSum, Long> sharedCells = new HashMap<>();
        long ownCells = 0;
        boolean wasShared = !diverged;
        for (Slot slot : slots) {
            if (adds && slot.fragment instanceof Fragment.Moments moments) {
                TableSum sum = wasShared ? shared.of(slot.key(), moments) : new TableSum(moments);
                tableSums.put(slot, sum);
                sharedCells.put(sum, sum.cellsHeldFor(slot.versions.size()));
            } else {
                ownCells += arraysFor(slot) * slot.fragment.resultRows() * slot.fragment.resultCols();
            }
        }
        tables = tableSums;
        if (!paid || !sharedCells.isEmpty()) {
            memory.giveWayIfAsked();
            memory.share(sharedCells);
            memory.hold(payer, ownCells);
            paid = true;
        }
        Map<Slot, CellSum> cellSums = new IdentityHashMap<>();
        return (site, outcome) -> outcome instanceof SiteReply.Answered answered && fits(site, answered)
                ? added(site, answered, tableSums, cellSums, wasShared)
                : outcome;
    }

    /** Whether it would be of no use for the site to confirm its tables: only the sum that has been given up held one of them. */
    boolean needsInFull(SiteId site) {
        return diverged && uncopied.contains(site);
    }

    /** One answer to each fragment, from a try that has ended with every site's reply. */
    List<Answer> of(SiteId site, SiteReply.Answered answered) {
        if (!answered.version().equals(versions.get(site))) {
            throw Refusal.VERSION_GONE.by(site);
        }
        if (!fits(site, answered)) {
            throw RoundTripFailures.misbehaved(site);
        }
        return answered.answers();
    }

    void keepTables() {
        tables.forEach((slot, sum) -> {
            if (sum.sites().equals(slot.versions.keySet())) {
                shared.keep(slot.key(), sum);
            }
        });
    }

    /** The parts of a few sites take less room than their sum does. */
    private boolean isAdded(Slot slot) {
        return adds && CellSum.suits(slot.fragment) && arraysOfParts(slot) > CellSum.ARRAYS;
    }

    private long arraysFor(Slot slot) {
        return isAdded(slot) ? CellSum.ARRAYS : arraysOfParts(slot);
    }

    /** Some come with the sizes of the terms that have cancelled. */
    private static long arraysOfParts(Slot slot) {
        boolean withSizes = slot.fragment instanceof Fragment.Sums
                || slot.fragment instanceof Fragment.Cross
                || slot.fragment instanceof Fragment.KeptGramProduct;
        return (withSizes ? 2L : 1L) * slot.versions.size();
    }

    private SiteReply.Outcome added(
            SiteId site,
            SiteReply.Answered answered,
            Map<Slot, TableSum> tableSums,
            Map<Slot, CellSum> cellSums,
            boolean wasShared) {
        List<Answer> answers = new ArrayList<>(answered.answers());
        boolean lost = false;
        for (int i = 0; i < answers.size(); i++) {
            Slot slot = bySite.get(site).get(i);
            if (answers.get(i) instanceof Cells cells && isAdded(slot)) {
                CellSum sum = cellSums.computeIfAbsent(slot, _ -> new CellSum(slot.fragment));
                sum.add(site, cells);
                answers.set(i, sum);
            } else if (answers.get(i) instanceof SentTable sent) {
                Optional<? extends Answer> held = adds ? added(site, sent, tableSums.get(slot)) : sent.copy();
                lost |= held.isEmpty();
                answers.set(i, held.isPresent() ? held.get() : sent);
            }
        }
        return lost
                ? new SiteReply.CopyLost(diverged && wasShared)
                : new SiteReply.Answered(answered.version(), answers, answered.reused());
    }

    private Optional<TableSum> added(SiteId site, SentTable sent, TableSum sum) {
        if (sent.copy().isEmpty()) {
            uncopied.add(site);
        } else if (sum.digestOf(site).isEmpty()) {
            sum.add(site, sent.digest(), sent.copy().get());
        }
        Optional<Object> digest = sum.digestOf(site);
        if (sum.isSpoilt() || (digest.isPresent() && !digest.get().equals(sent.digest()))) {
            diverged = true;
        }
        return digest.filter(sent.digest()::equals).map(_ -> sum);
    }

    private boolean fits(SiteId site, SiteReply.Answered answered) {
        List<Slot> asked = bySite.get(site);
        return answered.version().equals(versions.get(site))
                && answered.answers().size() == asked.size()
                && IntStream.range(0, asked.size())
                        .allMatch(i -> fits(answered.answers().get(i), asked.get(i).fragment));
    }

    private static boolean fits(Answer answer, Fragment fragment) {
        boolean isTable = fragment instanceof Fragment.Moments;
        return switch (answer) {
            case Cells cells -> !isTable && hasShapeOf(cells.values(), fragment);
            case SentTable sent -> isTable && sent.copy().stream().allMatch(table -> fits(table, fragment));
            case MomentTable table -> isTable && hasShapeOf(table.cells(), fragment);
            case Refusal _, Answer.Forgotten _, Answer.StandIn _ -> true;
        };
    }

    private static boolean hasShapeOf(Matrix values, Fragment fragment) {
        return values.rows() == fragment.resultRows() && values.cols() == fragment.resultCols();
    }
}
