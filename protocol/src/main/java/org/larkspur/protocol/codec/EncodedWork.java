package org.larkspur.protocol.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.protocol.Wire;

/** The part of a step that is the same on every link and in every try. */
public final class EncodedWork {
    public static final int MAX_BYTES = 32 << 20;
    public static final int MAX_FRAGMENTS = 16_384;
    /** A site decodes a step before it can tell what to charge for it, and has no room to compile more than these. */
    static final int MAX_NODES = 1 << 18;

    private static final int LARGEST_REPEATED = 512 << 10;

    /** More than a node or a fragment takes on the wire, apart from its matrix and its lists. */
    private static final int BYTES_OF_AN_ITEM = 64;

    private final ByteString tail;
    private final List<DictionaryEntry> dictionaryEntries;

    /** @throws LarkspurException if no site would read it */
    EncodedWork(Wire.Work work, List<DictionaryEntry> dictionaryEntries) {
        if (work.getSerializedSize() > MAX_BYTES || work.getFragmentsCount() > MAX_FRAGMENTS) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "one round trip would send a site more than %d MiB, or ask it for more than %d aggregates"
                            .formatted(MAX_BYTES >> 20, MAX_FRAGMENTS),
                    "Multiply by smaller matrices, or carry a vector through fewer iterations.");
        }
        if (work.getNodesCount() > MAX_NODES) {
            throw beyond(
                    "one round trip would send a site more than " + MAX_NODES + " operations",
                    "Carry a vector through fewer iterations.");
        }
        this.tail = Wire.ToSite.newBuilder()
                .setStep(Wire.Step.newBuilder().setWork(work.toByteString()))
                .build()
                .toByteString();
        this.dictionaryEntries = List.copyOf(dictionaryEntries);
    }

    /** Whether the work is within the limits even if the dictionary saves nothing. */
    public static boolean surelyHolds(Work work) {
        List<RowExpr> roots = new ArrayList<>();
        long bytes = (long) BYTES_OF_AN_ITEM * work.retained().size();
        for (Fragment fragment : work.fragments()) {
            roots.addAll(fragment.roots());
            bytes += BYTES_OF_AN_ITEM + (long) Integer.BYTES * fragment.roots().size();
            bytes += CanonicalText.broadcastOf(fragment)
                    .map(EncodedWork::bytesOf)
                    .orElse(0L);
        }
        List<RowExpr> nodes = RowExpr.inputsFirst(roots);
        for (RowExpr node : nodes) {
            int listed = node.inputs().size() + (node.op() instanceof RowOp.Select ? node.cols() : 0);
            bytes += BYTES_OF_AN_ITEM + (long) Integer.BYTES * listed;
            bytes += CanonicalText.broadcastOf(node.op())
                    .map(EncodedWork::bytesOf)
                    .orElse(0L);
        }
        return bytes <= MAX_BYTES
                && nodes.size() <= MAX_NODES
                && work.fragments().size() <= MAX_FRAGMENTS;
    }

    private static long bytesOf(Matrix matrix) {
        return (long) Double.BYTES * matrix.values().length;
    }

    /** Whether sending it again and again to a busy site would hold up the other jobs on the link. */
    public boolean isLarge() {
        return tail.size() > LARGEST_REPEATED;
    }

    static LarkspurException beyond(String limit, String hint) {
        return new LarkspurException(ErrorCode.LIMIT_EXCEEDED, limit, hint);
    }

    /**
     * The whole message for one link, which must be sent before the mirror is used again. A parser merges concatenated
     * messages, so the work's bytes are shared and not copied for each site.
     */
    public ByteString message(Wire.Step.Builder head, DictionaryMirror mirror) {
        mirror.defineMissing(dictionaryEntries, head);
        return Wire.ToSite.newBuilder().setStep(head).build().toByteString().concat(tail);
    }
}
