package org.larkspur.site.boundary;

/** Bytes whose lines are on disk in both copies. Only the log makes one, and the transport sends nothing else. */
public final class Logged {
    private final byte[] message;

    Logged(byte[] message) {
        this.message = message;
    }

    /** The payloads of the releases that were appended together, one after another. */
    public byte[] message() {
        return message;
    }
}
