package org.larkspur.gate.joint;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.RowStream;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.PeerWire.Outline;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;

/**
 * Judges one masked product together with the peer, before a value is masked. The two sites' own statistics settle what
 * they can, and both come to the same {@link UncertainOverlaps} about the rest, which are then counted in secret.
 */
public final class JointGate {
    /** The conversation with the other site. */
    public interface Peer {
        /** Whether this site is the one that dialled. */
        boolean calls();

        /** Tells this site's aggregate of so many cells, and hears the peer's of the same type. */
        <M extends Message> M swap(String what, M own, long cells, OptionalLong minRows)
                throws IOException, InterruptedException;

        /** Tells a message that holds no cells, and hears the peer's of the same type. */
        <M extends Message> M swap(String what, M own) throws IOException, InterruptedException;
    }

    /** The secret count. */
    public interface Counting {
        /**
         * @return what the dealer must supply first, or else nothing, and then every overlap is empty or large enough
         * @throws Declined if one is not
         */
        Optional<Wire.Order> count(UncertainOverlaps doubts, Function<List<Integer>, Members> sets)
                throws IOException, InterruptedException;
    }

    /** One pass over some of this site's sets of rows. */
    public record Members(Consumer<long[]> ofNextRow, Runnable close) {}

    /** The product under masks. */
    public interface Multiplying {
        /** This site's share of the product, with each column of the operand scaled by two to its exponent. */
        ByteString multiply(MaskedOperand operand, int[] exponents) throws IOException, InterruptedException;
    }

    private final MaskedProductShape shape;
    private final Rules rules;
    private final RowParts parts;
    private final Peer peer;
    private final CpuThrottle throttle;

    /** @param rules the stricter of the two sites' */
    public JointGate(MaskedProductShape shape, Rules rules, RowParts parts, Peer peer, CpuThrottle throttle) {
        this.shape = shape;
        this.rules = rules;
        this.parts = parts;
        this.peer = peer;
        this.throttle = throttle;
    }

    /**
     * Whether a host may serve a range of its rows. A product tells the host's column sums over its range, so two ranges
     * that end a few rows apart would give away the sums between them: those of a lender too small to take part, say.
     *
     * @param served the ends of the table, and of every range of it that has been served
     */
    public static boolean admitsRange(Rules rules, NavigableSet<Long> served, long first, long rows) {
        return !rules.few(rows)
                && LongStream.of(first, first + rows)
                        .noneMatch(end -> rules.few(end - served.floor(end)) || rules.few(served.ceiling(end) - end));
    }

    /**
     * @param columnSums the verdict on the side, as if a job had asked for it
     * @param range evaluates expressions on the product's rows
     * @throws Declined if a rule is broken, or cannot be shown to hold
     */
    public AdditiveShare release(
            Fragment.Moments side,
            Verdict columnSums,
            Function<List<RowExpr>, RowStream> range,
            Counting counting,
            Multiplying protocol)
            throws IOException, InterruptedException {
        if (!(columnSums.answer() instanceof MomentTable sums)) {
            throw Declined.because(columnSums.answer() instanceof Refusal refusal ? refusal : Refusal.MALFORMED);
        }
        MaskedOperand operand = new MaskedOperand(range, side, sums.leftPivot().values());
        Survey survey = survey(operand);
        if (Arrays.stream(sums.cells().values()).anyMatch(Double::isNaN)) {
            throw Declined.because(Refusal.UNCERTIFIED_CELL);
        }
        Optional<AdditiveShare> order = certify(survey, counting);
        if (order.isPresent()) {
            return order.get();
        }
        Wire.Share.Builder share = Wire.Share.newBuilder();
        int[] exponents = survey.exponents();
        share.setCells(protocol.multiply(operand, exponents));
        Arrays.stream(operand.pivots()).forEach(share::addPivots);
        Arrays.stream(exponents).forEach(share::addExponents);
        long cells = (long) shape.callerCols() * shape.hostCols() + share.getPivotsCount() + exponents.length;
        return new AdditiveShare(share.build(), cells, minRows());
    }

    Survey survey(MaskedOperand operand) throws InterruptedException {
        return new Survey(new Aspects(operand, parts), shape, rules, parts.batches(), throttle);
    }

    /** Empty once every cell is certified. Otherwise an order for the supplies of the count that this takes. */
    Optional<AdditiveShare> certify(Survey survey, Counting counting) throws IOException, InterruptedException {
        UncertainOverlaps doubts = agree(survey, minRows());
        return settle(doubts, counting, survey::members);
    }

    /** Empty if no doubt is left. Otherwise an order for the supplies of a count. */
    static Optional<AdditiveShare> settle(
            UncertainOverlaps doubts, Counting counting, Function<List<Integer>, Members> sets)
            throws IOException, InterruptedException {
        return doubts.isEmpty()
                ? Optional.empty()
                : counting.count(doubts, sets)
                        .map(order -> new AdditiveShare(
                                Wire.Share.newBuilder().setOrder(order).build(), 0, OptionalLong.empty()));
    }

    private OptionalLong minRows() {
        return shape.rows() == 0 ? OptionalLong.empty() : OptionalLong.of(rules.threshold());
    }

    /** @throws Declined if there is a cell that no count could save */
    private UncertainOverlaps agree(Survey survey, OptionalLong minRows) throws IOException, InterruptedException {
        Outline own = survey.outline();
        long cells = (long) own.getColumnsCount() * (MagnitudeBound.OUTLINE_STEPS + 1) + own.getSetsCount();
        Outline theirs = peer.swap("outline", own, cells, minRows);
        require(theirs.getColumnsCount() == 2 * (peer.calls() ? shape.hostCols() : shape.callerCols())
                && theirs.getColumnsList().stream().allMatch(column -> plausible(column, theirs)));
        Outline callers = peer.calls() ? own : theirs;
        Outline hosts = peer.calls() ? theirs : own;
        byte[] conditions = lowestConditions(survey.magnitudeBounds(), theirs);
        UncertainOverlaps doubts = new UncertainOverlaps(false);
        for (int cell = 0; cell < conditions.length; cell++) {
            if (conditions[cell] == CellCondition.HOPELESS) {
                BulkOverlap bulk = BulkOverlap.of(
                                callers.getColumns(callerColumn(cell)),
                                hosts.getColumns(hostColumn(cell)),
                                rules,
                                shape.rows())
                        .orElseThrow(() -> Declined.because(Refusal.UNCERTIFIED_CELL));
                doubts.addMustMeet(
                        Survey.setReaching(callers, callerColumn(cell), bulk.callerStep()),
                        Survey.setReaching(hosts, hostColumn(cell), bulk.hostStep()),
                        bulk.leastShared());
            } else if (conditions[cell] != CellCondition.NONE) {
                doubts.add(
                        callers.getColumns(callerColumn(cell)).getSupport(),
                        hosts.getColumns(hostColumn(cell)).getSupport(),
                        CellCondition.leastShared(conditions[cell], rules, shape.rows()));
            }
        }
        doubtFilters(callers.getSetsList(), hosts.getSetsList(), doubts);
        return doubts;
    }

    private byte[] lowestConditions(List<MagnitudeBound> own, Outline theirs) throws IOException, InterruptedException {
        byte[] conditions = new byte[2 * shape.callerCols() * shape.hostCols()];
        for (int cell = 0; cell < conditions.length; cell++) {
            conditions[cell] = CellCondition.of(
                    own.get(peer.calls() ? callerColumn(cell) : hostColumn(cell)),
                    theirs.getColumns(peer.calls() ? hostColumn(cell) : callerColumn(cell)),
                    rules,
                    shape.rows());
        }
        PeerWire.Conditions told = PeerWire.Conditions.newBuilder()
                .setCells(ByteString.copyFrom(conditions))
                .build();
        ByteString heard = peer.swap("conditions", told).getCells();
        require(heard.size() == conditions.length);
        for (int cell = 0; cell < conditions.length; cell++) {
            require(heard.byteAt(cell) >= 0);
            conditions[cell] = (byte) Math.min(conditions[cell], heard.byteAt(cell));
        }
        return conditions;
    }

    /** Rule 5 across the split. Sets of a and b rows out of n share at least a + b - n. */
    private void doubtFilters(List<Outline.RowSet> callers, List<Outline.RowSet> hosts, UncertainOverlaps doubts) {
        for (int i = 0; i < callers.size(); i++) {
            for (int j = 0; j < hosts.size(); j++) {
                Outline.RowSet one = callers.get(i);
                Outline.RowSet other = hosts.get(j);
                long least = Math.max(leastShared(one, other), leastShared(other, one));
                if (least > 0 && one.getLeastRows() + other.getLeastRows() - shape.rows() < least) {
                    doubts.add(i, j, least);
                }
            }
        }
    }

    /** How many rows two sets must share, if they share any. A rare class may meet an amount in few rows, but not in two people's. */
    private long leastShared(Outline.RowSet one, Outline.RowSet other) {
        boolean isClass = has(one, Outline.Role.CLASS);
        if (divides(one, other) || (isClass && has(other, Outline.Role.PRESENT))) {
            return rules.threshold();
        }
        return isClass && has(other, Outline.Role.AMOUNT)
                ? Math.min(2L * rules.rowsPerPerson() + 1, rules.threshold())
                : 0;
    }

    /** Whether a sum over the rows in both sets follows from the product and others that may leave. */
    private static boolean divides(Outline.RowSet one, Outline.RowSet other) {
        return (isFiltered(one) && (isFiltered(other) || has(other, Outline.Role.SUPPORT)))
                || (has(one, Outline.Role.PRESENT)
                        && (isFiltered(other) || has(other, Outline.Role.SUPPORT) || has(other, Outline.Role.PRESENT)))
                || (has(one, Outline.Role.OTHER_CODES) && has(other, Outline.Role.COHORT));
    }

    private static boolean isFiltered(Outline.RowSet set) {
        return has(set, Outline.Role.OUTSIDE) || has(set, Outline.Role.LEVEL);
    }

    private static boolean has(Outline.RowSet set, Outline.Role role) {
        return set.getRolesList().contains(role);
    }

    /** The cells go row by row, with the caller's columns as rows: first the raw table, then the one about the pivots. */
    private int callerColumn(int cell) {
        return cell / shape.hostCols();
    }

    private int hostColumn(int cell) {
        return callerColumn(cell) / shape.callerCols() * shape.hostCols() + cell % shape.hostCols();
    }

    private boolean plausible(Outline.Column column, Outline whole) {
        return column.getRowsCount() == MagnitudeBound.OUTLINE_STEPS
                && column.getSupport() < whole.getSetsCount()
                && column.getMostRows() <= shape.rows()
                && column.getRowsList().stream().allMatch(count -> count >= 0 && count <= column.getMostRows());
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw Declined.because(Refusal.MALFORMED);
        }
    }
}
