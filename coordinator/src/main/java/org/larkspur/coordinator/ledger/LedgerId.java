package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.larkspur.algebra.Checksum;
import org.larkspur.protocol.disk.Durable;

/**
 * Tells one ledger from another that it has replaced. Raft orders logs by their terms, which mean nothing between two such ledgers, so
 * coordinators with different ids exchange nothing.
 *
 * @param retired whether a site has seen a later ledger than this one
 */
record LedgerId(UUID uuid, boolean retired) {
    /** Of a ledger that has replaced none. */
    static final LedgerId FIRST = new LedgerId(LedgerFolder.GROUP, false);

    /** In the ledger's folder, and beside its mark. There is none for the first id. */
    static final String FILE = "ledger.id";

    private static final int BYTES = 2 * Long.BYTES + 1;

    /** Empty if the file is missing or damaged. */
    static Optional<LedgerId> storedIn(Path folder) throws IOException {
        Path file = folder.resolve(FILE);
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        byte[] content = BadSectors.readAround(file);
        return Optional.of(read(ByteBuffer.wrap(Arrays.copyOf(content, BYTES))))
                .filter(id -> Arrays.equals(id.withChecksum(), content));
    }

    void storeIn(Path folder) throws IOException {
        if (equals(FIRST)) {
            if (Files.deleteIfExists(folder.resolve(FILE))) {
                Durable.sync(folder);
            }
        } else if (!storedIn(folder).equals(Optional.of(this))) {
            Durable.write(folder.resolve(FILE), withChecksum());
        }
    }

    static byte[] encode(List<LedgerId> ids) {
        ByteBuffer out = ByteBuffer.allocate(ids.size() * BYTES);
        ids.forEach(id -> out.putLong(id.uuid.getMostSignificantBits())
                .putLong(id.uuid.getLeastSignificantBits())
                .put((byte) (id.retired ? 1 : 0)));
        return out.array();
    }

    /** All that remain. */
    static List<LedgerId> decode(ByteBuffer in) {
        List<LedgerId> ids = new ArrayList<>();
        while (in.hasRemaining()) {
            ids.add(read(in));
        }
        return ids;
    }

    private static LedgerId read(ByteBuffer in) {
        return new LedgerId(new UUID(in.getLong(), in.getLong()), in.get() != 0);
    }

    private byte[] withChecksum() {
        byte[] own = encode(List.of(this));
        return ByteBuffer.allocate(BYTES + Integer.BYTES)
                .put(own)
                .putInt(Checksum.of(own))
                .array();
    }

    @Override
    public String toString() {
        return retired ? uuid + " (retired)" : uuid.toString();
    }
}
