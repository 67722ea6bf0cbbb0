package org.larkspur.coordinator.ledger;

import org.larkspur.algebra.Sha256;

/**
 * Names some bytes of a document. A large piece is one of the {@link ResultFiles}, and a small one is in the database.
 *
 * @param hash their SHA-256, in hexadecimal
 */
public record Piece(String hash, int length) {
    private static final int LEAST_BYTES_OF_A_FILE = 128 << 10;
    private static final String UNKNOWN = "unknown";

    public static Piece of(byte[] bytes) {
        return new Piece(Sha256.hex(bytes), bytes.length);
    }

    /** Stands for bytes that were damaged before they came into this ledger. Every read of it fails. */
    public static Piece lost(int length) {
        return new Piece(UNKNOWN, length);
    }

    static boolean needsFile(int length) {
        return length >= LEAST_BYTES_OF_A_FILE;
    }

    public boolean wasLost() {
        return hash.equals(UNKNOWN);
    }

    public boolean inFile() {
        return !wasLost() && needsFile(length);
    }

    boolean matches(byte[] bytes) {
        return equals(of(bytes));
    }
}
