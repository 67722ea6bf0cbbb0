package org.larkspur.protocol.masked;

import com.google.protobuf.ByteString;
import org.larkspur.algebra.Lineage;

/** A secret of two nodes, to which each gave half. It is fresh if either half is. */
public final class SharedSeed {
    private final Lineage secret;

    public SharedSeed(ByteString callersHalf, ByteString hostsHalf) {
        this.secret = Lineage.of("shared seed")
                .add(Masks.hex(callersHalf))
                .add(Masks.hex(hostsHalf))
                .build();
    }

    /** The same stream at both nodes, and another for each use and number. */
    public Masks masks(String use, int number) {
        return new Masks(
                Lineage.of("masks of a seed").add(secret).add(use).add(number).build());
    }

    /** Tells nothing of the secret. */
    public String name() {
        return Lineage.of("name of a seed").add(secret).build().toString();
    }
}
