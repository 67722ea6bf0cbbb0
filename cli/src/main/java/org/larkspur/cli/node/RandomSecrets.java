package org.larkspur.cli.node;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Tokens and keys that are nothing but chance. */
public final class RandomSecrets {
    private static final SecureRandom RANDOM = new SecureRandom();

    private RandomSecrets() {}

    /** 192 bits, in hexadecimal. */
    public static String fresh() {
        byte[] bytes = new byte[24];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
