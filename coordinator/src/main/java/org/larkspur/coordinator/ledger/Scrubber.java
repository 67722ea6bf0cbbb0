package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.id.JobId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads documents' extents, and repairs a damaged one from another coordinator's copy. It also reads them all in turn,
 * so that one which nobody asks for is repaired before the other copies are damaged too.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    static final Duration BETWEEN_ROUNDS = Duration.ofMinutes(10);

    /** Checks all the 64 GiB that are retained in little more than an hour. */
    private static final long SCRUB_BYTES_PER_MILLI = 16 << 10;

    /** Each coordinator has packs of its own, but all cut a document at the same places. */
    record Piece(JobId job, Document document, int index) {}

    private final LedgerMachine machine;
    private final Collection<PeerClient> peers;

    Scrubber(LedgerMachine machine, Collection<PeerClient> peers) {
        this.machine = machine;
        this.peers = peers;
    }

    byte[] read(Piece piece, Extent extent) throws IOException {
        try {
            return machine.packs().read(extent);
        } catch (IOException damage) {
            byte[] copy = copyFrom(new ArrayList<>(peers), piece, extent).orElseThrow(() -> damage);
            try {
                machine.packs().overwrite(extent, copy);
                LOG.warn("repaired {} from another coordinator: {}", piece, damage.getMessage());
            } catch (IOException e) {
                LOG.error("{} is damaged, and cannot be written again", piece, e);
            }
            return copy;
        }
    }

    /** Answers a peer from this disk alone, with no bytes if it has no sound copy. */
    static byte[] readForPeer(LedgerMachine machine, byte[] request) throws IOException {
        return readOwn(machine, LedgerEntry.JSON.readValue(request, Piece.class));
    }

    static Map<String, Map<Piece, Extent>> piecesByPack(JobTable.Image image) {
        Map<String, Map<Piece, Extent>> byPack = new HashMap<>();
        for (JobTable.Row row : image.rows()) {
            row.without(Document.RECOVERY).documents().forEach((document, extents) -> {
                for (int i = 0; i < extents.size(); i++) {
                    byPack.computeIfAbsent(extents.get(i).pack(), _ -> new LinkedHashMap<>())
                            .put(new Piece(row.job().id(), document, i), extents.get(i));
                }
            });
        }
        return byPack;
    }

    /**
     * A snapshot is about to replace this disk's packs, and must not spread the leader's damage. A piece that came damaged
     * is taken from this disk, or from a peer.
     */
    void mend(Map<Piece, Extent> pieces, PackFiles received) throws IOException {
        List<PeerClient> answering = new ArrayList<>(peers);
        for (Map.Entry<Piece, Extent> piece : pieces.entrySet()) {
            Extent extent = piece.getValue();
            try {
                received.read(extent);
            } catch (IOException damage) {
                Optional<byte[]> copy = Optional.of(readOwn(machine, piece.getKey()))
                        .filter(extent::matches)
                        .or(() -> copyFrom(answering, piece.getKey(), extent));
                if (copy.isPresent()) {
                    received.overwrite(extent, copy.get());
                } else {
                    LOG.error("{} came damaged, and no sound copy can be reached", piece.getKey());
                }
            }
        }
    }

    private static byte[] readOwn(LedgerMachine machine, Piece piece) {
        List<Extent> extents = machine.table()
                .row(piece.job())
                .map(row -> row.documents().get(piece.document()))
                .orElse(List.of());
        try {
            return piece.index() < extents.size() ? machine.packs().read(extents.get(piece.index())) : new byte[0];
        } catch (IOException damagedToo) {
            return new byte[0];
        }
    }

    /** Reads all that is kept, slowly. */
    void scrub() throws InterruptedException {
        for (JobTable.Row listed : machine.table().image().rows()) {
            // Looked up again, since a round outlasts jobs and snapshots.
            machine.table()
                    .row(listed.job().id())
                    .ifPresent(row -> row.without(Document.RECOVERY)
                            .documents()
                            .forEach((document, extents) -> scrub(row.job().id(), document, extents)));
            Thread.sleep(1 + listed.bytes() / SCRUB_BYTES_PER_MILLI);
        }
    }

    private void scrub(JobId job, Document document, List<Extent> extents) {
        for (int i = 0; i < extents.size(); i++) {
            try {
                read(new Piece(job, document, i), extents.get(i));
            } catch (IOException e) {
                LOG.error("job {}: no sound copy of its {} can be reached: {}", job, document, e.getMessage());
            }
        }
    }

    /**
     * The checksum is the extent's own, so a peer that lags or is damaged cannot slip in other bytes.
     *
     * @param answering loses the peers that do not answer
     */
    private static Optional<byte[]> copyFrom(List<PeerClient> answering, Piece piece, Extent extent) {
        for (PeerClient peer : List.copyOf(answering)) {
            try {
                byte[] copy = peer.call(PeerCall.PIECE, LedgerEntry.JSON.writeValueAsBytes(piece));
                if (extent.matches(copy)) {
                    return Optional.of(copy);
                }
            } catch (IOException e) {
                answering.remove(peer);
                LOG.debug("a peer could not be asked for {}", piece, e);
            }
        }
        return Optional.empty();
    }
}
