package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads pieces, and replaces a damaged one with another coordinator's copy, or with the spare one. It also reads the whole
 * ledger in turn, so that damage which nobody runs into is found before the other copies are damaged too.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    static final Duration BEFORE_A_ROUND = Duration.ofMinutes(1);
    private static final Duration AFTER_A_ROUND = Duration.ofMinutes(9);

    /** Checks 64 GiB in little more than an hour. */
    private static final long SCRUB_BYTES_PER_MILLI = 16 << 10;

    /** And 2 million jobs in three hours. */
    static final long MILLIS_PER_JOB = 5;

    private interface Mender {
        void write(byte[] sound) throws IOException;
    }

    private final LedgerMachine machine;
    private final Collection<PeerClient> peers;
    private final SpareDatabase spare;

    Scrubber(LedgerMachine machine, Collection<PeerClient> peers, SpareDatabase spare) {
        this.spare = spare;
        this.machine = machine;
        this.peers = peers;
    }

    byte[] read(JobRow.Place place) throws IOException {
        return place.inFile() ? readFile(place.piece()) : machine.ask(table -> readSmall(table, place));
    }

    byte[] readFile(Piece piece) throws IOException {
        try {
            return machine.files().read(piece);
        } catch (IOException damage) {
            return fetch(PeerCall.FETCH_FILE, piece, piece, damage, machine.files()::store);
        }
    }

    byte[] readSmall(JobTable table, JobRow.Place place) throws IOException {
        try {
            return table.read(place);

        } catch (IOException damage) {
            Mender mender = sound -> table.mend(place, sound);
            Optional<byte[]> copy = spare.read(place);
            return copy.isPresent()
                    ? mend(place, copy.get(), damage, mender)
                    : fetch(PeerCall.FETCH_PIECE, place, place.piece(), damage, mender);
        }
    }

    /** Answers a peer from this disk alone, with no bytes if it has no sound copy. */
    static byte[] readForPeer(LedgerMachine machine, PeerCall call, byte[] request) {
        try {
            return call == PeerCall.FETCH_FILE
                    ? machine.files().read(LedgerEntry.JSON.readValue(request, Piece.class))
                    : machine.table().read(LedgerEntry.JSON.readValue(request, JobRow.Place.class));
        } catch (IOException damagedToo) {
            return new byte[0];
        }
    }

    void scrubAndRest() throws InterruptedException {
        scrub();
        Thread.sleep(AFTER_A_ROUND);
    }

    /** Reads all that is kept, slowly. */
    void scrub() throws InterruptedException {
        try {
            machine.table().audit(this::scrub);
            spare.scrub();
        } catch (DamagedLedger damage) {
            machine.noteDamage(damage);
        } catch (IOException e) {
            LOG.info("the check of the ledger broke off, and will begin again: {}", e.getMessage());
        }
    }

    private void scrub(JobRow row, JobTable.Contents contents) throws IOException, InterruptedException {
        for (JobRow.Place place : (row.job().hasEnded() ? row : row.withoutAttempt()).places()) {
            if (place.inFile() || !place.piece().matches(contents.at(place))) {
                try {
                    read(place);
                    if (place.inFile()) {
                        machine.files().mendFromTheOtherCopy(place.piece());
                    }
                } catch (IOException e) {
                    if (machine.table().row(place.job()).isPresent()) {
                        LOG.error(
                                "job {}: no sound copy of its {} can be reached: {}",
                                place.job(),
                                place.document(),
                                e.getMessage());
                    }
                }
            }
        }
        Thread.sleep(MILLIS_PER_JOB + row.bytes() / SCRUB_BYTES_PER_MILLI);
    }

    /** The hash is this ledger's own, so a peer that lags or is damaged cannot slip in other bytes. */
    private byte[] fetch(PeerCall call, Object request, Piece piece, IOException damage, Mender mender)
            throws IOException {
        for (PeerClient peer : peers) {
            byte[] copy;
            try {
                copy = peer.call(call, LedgerEntry.JSON.writeValueAsBytes(request));
            } catch (IOException e) {
                LOG.debug("a peer could not be asked for {}", request, e);
                continue;
            }
            if (piece.matches(copy)) {
                return mend(request, copy, damage, mender);
            }
        }
        throw damage;
    }

    private static byte[] mend(Object piece, byte[] copy, IOException damage, Mender mender) {
        try {
            mender.write(copy);
            LOG.warn("repaired a piece from another copy: {}", damage.getMessage());
        } catch (IOException e) {
            LOG.error("{} is damaged, and cannot be written again", piece, e);
        }
        return copy;
    }
}
