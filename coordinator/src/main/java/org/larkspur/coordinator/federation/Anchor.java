package org.larkspur.coordinator.federation;

import java.util.regex.Pattern;
import org.larkspur.protocol.Wire;

/**
 * A line of a site's boundary log, remembered outside the site so that a rollback shows.
 *
 * @param hash the line's SHA-256, in hexadecimal
 */
public record Anchor(long seq, String hash) {
    private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");

    public Anchor {
        if (seq < 0 || !SHA_256.matcher(hash).matches()) {
            throw new IllegalArgumentException("an anchor is a line's number and its SHA-256");
        }
    }

    static Anchor decode(Wire.Anchor anchor) {
        return new Anchor(anchor.getSeq(), anchor.getHash());
    }

    Wire.Anchor encode() {
        return Wire.Anchor.newBuilder().setSeq(seq).setHash(hash).build();
    }
}
