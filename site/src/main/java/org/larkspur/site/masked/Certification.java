package org.larkspur.site.masked;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.PeerWire.Outline;
import org.larkspur.protocol.masked.Shape;

/**
 * Settles with the peer, before a row is masked, all that the two sites' own statistics can show of the rules. Both come
 * to the same {@link UncertainOverlaps} about the rest.
 */
final class Certification {
    private final Survey survey;
    private final Shape shape;
    private final Rules rules;
    private final PeerSession peer;

    Certification(Survey survey, Shape shape, Rules rules, PeerSession peer) {
        this.survey = survey;
        this.shape = shape;
        this.rules = rules;
        this.peer = peer;
    }

    /** @throws Declined if there is a cell that no count could save */
    UncertainOverlaps agree(OptionalLong minRows) throws IOException, InterruptedException {
        Outline own = survey.outline();
        Outline theirs = peer.swap(own, minRows);
        require(theirs.getColumnsCount() == 2 * (peer.calls() ? shape.hostCols() : shape.callerCols())
                && theirs.getColumnsList().stream().allMatch(column -> plausible(column, theirs)));
        Outline callers = peer.calls() ? own : theirs;
        Outline hosts = peer.calls() ? theirs : own;
        byte[] conditions = lowestConditions(theirs);
        UncertainOverlaps doubts = new UncertainOverlaps();
        for (int cell = 0; cell < conditions.length; cell++) {
            if (conditions[cell] == CellCondition.HOPELESS) {
                throw Declined.because(Refusal.UNCERTIFIED_CELL);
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

    private byte[] lowestConditions(Outline theirs) throws IOException, InterruptedException {
        List<MagnitudeBound> own = survey.staircases();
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
                if (one.getLeastRows() + other.getLeastRows() - shape.rows() < rules.threshold()
                        && (divides(one, other) || divides(other, one))) {
                    doubts.add(i, j, rules.threshold());
                }
            }
        }
    }

    /** Whether a sum over the rows in both sets follows from the product and others that may leave. */
    private static boolean divides(Outline.RowSet one, Outline.RowSet other) {
        return (isFiltered(one) && (isFiltered(other) || has(other, Outline.Role.SUPPORT)))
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
