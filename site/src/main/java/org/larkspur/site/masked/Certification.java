package org.larkspur.site.masked;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.masked.Courtesy;
import org.larkspur.protocol.masked.Shape;
import org.larkspur.site.gate.Rules;
import org.larkspur.site.scan.Declined;

/**
 * Settles with the peer, before a row is masked, that every cell of the product meets the rules. As in any table of
 * moments, a cell is judged twice: by its raw terms, and by those about the pivots.
 */
final class Certification {
    private final Assignment assignment;
    private final Shape shape;
    private final Survey raw;
    private final Survey pivoted;

    /** @throws Declined if one of this site's columns fails by itself */
    Certification(Assignment assignment, Operand operand, Rules rules, Courtesy courtesy) throws InterruptedException {
        this.assignment = assignment;
        this.shape = assignment.shape();
        this.pivoted = Survey.of(operand, shape, rules, courtesy);
        Operand unshifted = operand.raw();
        this.raw = Arrays.equals(unshifted.pivots(), operand.pivots())
                ? pivoted
                : Survey.of(unshifted, shape, rules, courtesy);
    }

    int[] exponents() {
        return pivoted.exponents();
    }

    /**
     * The two take turns, since neither could read while both were stuck writing.
     *
     * @throws Declined if there is a cell that neither site can vouch for
     */
    void agree(Conversation peer, OptionalLong minRows) throws IOException, InterruptedException {
        PeerWire.Outline own = PeerWire.Outline.newBuilder()
                .addAllRows(raw.outline())
                .addAllRows(pivoted.outline())
                .build();
        BitSet cells;
        if (assignment.calls()) {
            peer.show(own, minRows);
            cells = certify(peer.hear(PeerWire.Outline.getDefaultInstance()));
            BitSet theirs = hearCells(peer);
            tellCells(peer, cells);
            cells.or(theirs);
        } else {
            PeerWire.Outline theirs = peer.hear(PeerWire.Outline.getDefaultInstance());
            peer.show(own, minRows);
            cells = certify(theirs);
            tellCells(peer, cells);
            cells.or(hearCells(peer));
        }
        if (cells.nextClearBit(0) < 2 * shape.callerCols() * shape.hostCols()) {
            throw Declined.because(Refusal.UNCERTIFIED_CELL);
        }
    }

    private BitSet certify(PeerWire.Outline outline) {
        List<Long> rows = outline.getRowsList();
        int half = assignment.deal().getPeerCols() * Staircase.OUTLINE_STEPS;
        if (rows.size() != 2 * half || rows.stream().anyMatch(count -> count < 0 || count > shape.rows())) {
            throw Declined.because(Refusal.MALFORMED);
        }
        BitSet cells = raw.certify(rows.subList(0, half), assignment.calls());
        pivoted.certify(rows.subList(half, 2 * half), assignment.calls()).stream()
                .forEach(cell -> cells.set(shape.callerCols() * shape.hostCols() + cell));
        return cells;
    }

    private static void tellCells(Conversation peer, BitSet cells) throws IOException, InterruptedException {
        peer.tell(
                "certified",
                PeerWire.Certified.newBuilder()
                        .setCells(ByteString.copyFrom(cells.toByteArray()))
                        .build());
    }

    private static BitSet hearCells(Conversation peer) throws IOException {
        return BitSet.valueOf(
                peer.hear(PeerWire.Certified.getDefaultInstance()).getCells().toByteArray());
    }
}
