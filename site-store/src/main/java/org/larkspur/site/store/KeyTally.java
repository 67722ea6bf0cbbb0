package org.larkspur.site.store;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import javax.crypto.Cipher;
import org.larkspur.algebra.catalog.KeyDigest;

/** The two things that a site works out from its keys: their sum, and the sum of their encryptions under the shared secret. */
final class KeyTally {
    private static final int AES_BLOCK = 16;

    private final Cipher aes;
    private KeyDigest digest = KeyDigest.EMPTY;
    private BigInteger sum = BigInteger.ZERO;

    KeyTally(Secret secret) throws IOException {
        aes = secret.blockHash("key digest");
    }

    /** Tells one secret from another, so that digests made under an old one are not announced. */
    static long markOf(Secret secret) throws IOException {
        return ByteBuffer.wrap(secret.derive("key digest mark")).getLong();
    }

    void add(long[] keys, int length) {
        ByteBuffer plain = ByteBuffer.allocate(length * AES_BLOCK);
        long highHalves = 0;
        long lowHalves = 0;
        for (int i = 0; i < length; i++) {
            plain.putLong(0).putLong(keys[i]);
            highHalves += keys[i] >> Integer.SIZE;
            lowHalves += keys[i] & 0xFFFF_FFFFL;
        }
        sum = sum.add(BigInteger.valueOf(highHalves).shiftLeft(Integer.SIZE)).add(BigInteger.valueOf(lowHalves));
        ByteBuffer hashes = ByteBuffer.wrap(aes.update(plain.array()));
        while (hashes.hasRemaining()) {
            digest = digest.plus(new KeyDigest(hashes.getLong(), hashes.getLong()));
        }
    }

    KeyDigest digest() {
        return digest;
    }

    BigInteger sum() {
        return sum;
    }
}
