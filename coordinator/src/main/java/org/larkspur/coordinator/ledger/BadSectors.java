package org.larkspur.coordinator.ledger;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads files of which a part may be unreadable. That part comes as bytes that fail every checksum, and so counts as damaged. */
final class BadSectors {
    private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);
    private static final int SECTOR_BYTES = 4096;
    private static final int TRIES = 3;

    private BadSectors() {}

    static byte[] readAround(Path file) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(Math.toIntExact(Files.size(file)));
        transfer(file, bytes);
        return bytes.toByteArray();
    }

    /** The copy is not synced. */
    static void copyAround(Path file, Path to) throws IOException {
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(to), 1 << 20)) {
            transfer(file, out);
        }
    }

    private static void transfer(Path file, OutputStream out) throws IOException {
        // Not a channel, whose reads an interrupt would fail.
        try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
            transfer(file, in, out);
        }
    }

    static void transfer(Path file, RandomAccessFile in, OutputStream out) throws IOException {
        byte[] sector = new byte[SECTOR_BYTES];
        for (long at = 0, end = in.length(); at < end; at += SECTOR_BYTES) {
            int length = (int) Math.min(SECTOR_BYTES, end - at);
            if (!read(in, at, sector, length)) {
                LOG.error("{} cannot be read at byte {}", file, at);
                Arrays.fill(sector, (byte) -1);
            }
            out.write(sector, 0, length);
        }
    }

    private static boolean read(RandomAccessFile in, long at, byte[] sector, int length) {
        for (int tries = 0; tries < TRIES; tries++) {
            try {
                in.seek(at);
                in.readFully(sector, 0, length);
                return true;
            } catch (IOException e) {
                LOG.debug("a read has failed", e);
            }
        }
        return false;
    }
}
