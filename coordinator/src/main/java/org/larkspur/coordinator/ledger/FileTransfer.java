package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Gives another coordinator those of some {@link ResultFiles} that it lacks, or holds damaged. */
final class FileTransfer {
    /** The peer reads them all before it answers. */
    private static final int FILES_IN_AN_OFFER = 16;

    interface Source {
        /** Empty if the peer is to do without it. */
        Optional<byte[]> read(Piece piece) throws IOException;
    }

    interface Link {
        byte[] call(PeerCall call, byte[] request) throws IOException, InterruptedException;
    }

    private FileTransfer() {}

    /** Returns once they are durable there. */
    static void send(Collection<Piece> files, Source source, Link peer) throws IOException, InterruptedException {
        for (List<Piece> offer : files.stream()
                .distinct()
                .gather(Gatherers.windowFixed(FILES_IN_AN_OFFER))
                .toList()) {
            for (Piece lacking : piecesIn(peer.call(PeerCall.OFFER_FILES, LedgerEntry.JSON.writeValueAsBytes(offer)))) {
                Optional<byte[]> bytes = source.read(lacking);
                if (bytes.isPresent()) {
                    peer.call(PeerCall.STORE_FILE, bytes.get());
                }
            }
        }
    }

    static byte[] answerOffer(ResultFiles files, byte[] offer) throws IOException {
        return LedgerEntry.JSON.writeValueAsBytes(
                piecesIn(offer).stream().filter(piece -> !files.keep(piece)).toList());
    }

    private static List<Piece> piecesIn(byte[] message) throws IOException {
        return List.of(LedgerEntry.JSON.readValue(message, Piece[].class));
    }
}
