package org.larkspur.coordinator.ledger;

/** Where some bytes of a document lie, and their CRC-32C. */
record Extent(String pack, long offset, int length, int checksum) {}
