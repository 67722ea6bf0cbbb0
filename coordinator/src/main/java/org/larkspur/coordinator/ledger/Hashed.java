package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Objects;
import org.larkspur.algebra.Sha256;

/** A value as the database holds it: JSON, and a hash of that. SQLite itself keeps no checksums. */
final class Hashed {
    final byte[] json;
    final long hash;

    private Hashed(byte[] json) {
        this.json = json;
        hash = ByteBuffer.wrap(Sha256.begin().digest(json)).getLong();
    }

    static Hashed of(Object value) throws IOException {
        return new Hashed(LedgerEntry.JSON.writeValueAsBytes(value));
    }

    /** From a query whose first columns are {@code json} and {@code hash}. */
    static Hashed read(ResultSet row) throws SQLException, DamagedLedger {
        Hashed hashed = new Hashed(Objects.requireNonNullElse(row.getBytes(1), new byte[0]));
        if (hashed.hash != row.getLong(2)) {
            throw new DamagedLedger("a row of the database does not match its hash");
        }
        return hashed;
    }

    <T> T as(Class<T> type) throws IOException {
        return LedgerEntry.JSON.readValue(json, type);
    }
}
