package org.larkspur.ingest;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import javax.crypto.Cipher;

/**
 * A person, as the first 128 bits of the SHA-256 of an identifier. The hash has no secret, so whoever holds it can try every possible
 * identifier: it is as sensitive as the identifier itself.
 */
public record BorrowerHash(long high, long low) {
    /** So many cells hold one, as whole numbers that a double has exactly. */
    public static final int CELLS = 3;

    /** In a stored range, a borrower for whom the lender gave neither a name nor a pseudonym. */
    public static final BorrowerHash UNNAMED = new BorrowerHash(0, 0);

    private static final int SPARE_BITS = 11;
    private static final long SPARE = (1 << SPARE_BITS) - 1;

    public static BorrowerHash of(String identifier) {
        try {
            ByteBuffer hash = ByteBuffer.wrap(
                    MessageDigest.getInstance("SHA-256").digest(identifier.getBytes(StandardCharsets.UTF_8)));
            return new BorrowerHash(hash.getLong(), hash.getLong());
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    /** Of a dataset that has no column of borrowers. It is the same person as the text of that number. */
    public static BorrowerHash ofKey(long key) {
        return of(Long.toString(key));
    }

    /** The inverse of {@link #writeTo}. */
    public static BorrowerHash in(double[] cells, int from) {
        long spare = (long) cells[from + 2];
        return new BorrowerHash(
                (long) cells[from] << SPARE_BITS | spare >>> SPARE_BITS,
                (long) cells[from + 1] << SPARE_BITS | (spare & SPARE));
    }

    /** Another name for the same person, which tells nothing without the key of that block cipher. */
    public BorrowerHash under(Cipher cipher) {
        ByteBuffer block = ByteBuffer.wrap(cipher.update(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array()));
        return new BorrowerHash(block.getLong(), block.getLong());
    }

    public void writeTo(double[] cells, int from) {
        for (int at = 0; at < CELLS; at++) {
            cells[from + at] = cell(at);
        }
    }

    double cell(int at) {
        return (double)
                switch (at) {
                    case 0 -> high >>> SPARE_BITS;
                    case 1 -> low >>> SPARE_BITS;
                    default -> (high & SPARE) << SPARE_BITS | (low & SPARE);
                };
    }

    /** Keeps it out of logs and errors. */
    @Override
    public String toString() {
        return "a borrower";
    }
}
