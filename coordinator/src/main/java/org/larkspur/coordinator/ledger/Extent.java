package org.larkspur.coordinator.ledger;

import org.larkspur.algebra.Checksum;

/** Where some bytes of a document lie, and their CRC-32C. */
record Extent(String pack, long offset, int length, int checksum) {
    boolean matches(byte[] bytes) {
        return bytes.length == length && Checksum.of(bytes) == checksum;
    }
}
