package org.larkspur.coordinator.ledger;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** What one coordinator can ask of another. On the wire a call is its ordinal and two frames: the caller's {@link LedgerId}s, and the request. */
enum PeerCall {
    VOTE,
    APPEND,
    /** An empty append that waits for no disk, and whose reply promises nothing. */
    KEEP_ALIVE,
    SNAPSHOT,
    /** For a {@link PeerReport}. */
    REPORT,
    /** For a sound copy of a small piece of a document. */
    FETCH_PIECE,
    /** For a sound copy of one of the {@link ResultFiles}. */
    FETCH_FILE,
    /** For a {@link StateDigest}. */
    DIGEST,
    /** For those of some files that the peer lacks. */
    OFFER_FILES,
    STORE_FILE,
    /** For {@link JobImports}. */
    IMPORT,
    /** For how long the peer keeps an ended job. */
    RETENTION,
    /** For the {@link Position} that the peer has promised. No bytes if it cannot tell, and one for a {@link Backup.Doubt}. */
    PROMISED,
    /** For what the peer could do as leader: see {@link Succession}. */
    CANDIDACY,
    /** From a leader that hands over: the peer is to stand for election now. */
    STAND;

    private static final int MAX_BYTES = 16 << 20;

    boolean comesFromALeader() {
        return this == APPEND || this == KEEP_ALIVE || this == SNAPSHOT;
    }

    static void writeFrame(DataOutputStream out, byte[] body) throws IOException {
        out.writeInt(body.length);
        out.write(body);
    }

    static byte[] readFrame(DataInputStream in) throws IOException {
        int length = in.readInt();
        if (length < 0 || length > MAX_BYTES) {
            throw new IOException("a frame of " + length + " bytes");
        }
        byte[] body = new byte[length];
        in.readFully(body);
        return body;
    }
}
