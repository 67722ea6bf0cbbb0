package org.larkspur.masked;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.hash2curve.HashToCurveProfile;
import org.bouncycastle.crypto.hash2curve.HashToEllipticCurve;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.protocol.masked.CpuThrottle;

/**
 * The arithmetic of private matching. A person's <em>tag</em> is a hash of k·P, where k is the partner's secret and P is the borrower
 * mapped to Curve25519 (RFC 9380). A lender gets the tags of its own borrowers without showing them: it sends c·P for a random c, and
 * takes c off the partner's product again.
 */
final class BlindTags {
    static final int POINT_BYTES = X25519.POINT_SIZE;
    static final int TAG_BYTES = Long.BYTES + Integer.BYTES;

    private static final BigInteger ORDER =
            CustomNamedCurves.getByName("curve25519").getN();
    private static final int SCALAR_BITS = 255;
    private static final int COFACTOR_BITS = 3;

    /** A few milliseconds of work. */
    private static final int AT_A_TIME = 16;

    private static final ThreadLocal<HashToEllipticCurve> CURVE = ThreadLocal.withInitial(
            () -> HashToEllipticCurve.getInstance(HashToCurveProfile.CURVE25519W_XMD_SHA_512_ELL2, "larkspur-link-v1"));

    record Tag(long high, int low) {}

    /** A random c, and the scalar that takes it off again. */
    record Blind(byte[] on, byte[] off) {
        /** X25519 takes only multiples of 8 from 2^254 to 2^255, and ignores a sign. The inverse or its negative is nearly always one. */
        static Blind fresh() {
            SecureRandom random = new SecureRandom();
            while (true) {
                byte[] scalar = new byte[X25519.SCALAR_SIZE];
                X25519.generatePrivateKey(random, scalar);
                BigInteger eighth = new BigInteger(1, Arrays.reverse(scalar))
                        .shiftLeft(COFACTOR_BITS)
                        .modInverse(ORDER);
                BigInteger inverse = eighth.max(ORDER.subtract(eighth)).shiftLeft(COFACTOR_BITS);
                if (inverse.bitLength() == SCALAR_BITS) {
                    return new Blind(scalar, littleEndian(inverse));
                }
            }
        }
    }

    private BlindTags() {}

    static byte[] pointOf(BorrowerHash borrower) {
        byte[] message = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(borrower.high())
                .putLong(borrower.low())
                .array();
        HashToEllipticCurve curve = CURVE.get();
        return littleEndian(curve.getAffineXY(curve.encodeToCurve(message)).getX());
    }

    static byte[] times(byte[] scalar, byte[] point) {
        byte[] product = new byte[POINT_BYTES];
        X25519.scalarMult(scalar, 0, point, 0, product, 0);
        return product;
    }

    static Tag tagOf(byte[] product) {
        SHA256Digest sha = new SHA256Digest();
        byte[] hash = new byte[sha.getDigestSize()];
        sha.update(product, 0, product.length);
        sha.doFinal(hash, 0);
        ByteBuffer start = ByteBuffer.wrap(hash);
        return new Tag(start.getLong(), start.getInt());
    }

    static List<byte[]> pointsIn(ByteBuffer items) {
        List<byte[]> points = new ArrayList<>();
        while (items.hasRemaining()) {
            points.add(new byte[POINT_BYTES]);
            items.get(points.getLast());
        }
        return points;
    }

    static ByteBuffer itemsOf(List<byte[]> points) {
        ByteBuffer items = ByteBuffer.allocate(points.size() * POINT_BYTES);
        points.forEach(items::put);
        return items;
    }

    /** Applies the function on all the cores that the throttle grants. */
    static <T, R> List<R> each(List<T> inputs, Function<T, R> function, CpuThrottle throttle) throws IOException {
        List<Callable<List<R>>> slices = new ArrayList<>();
        for (int from = 0; from < inputs.size(); from += AT_A_TIME) {
            List<T> slice = inputs.subList(from, Math.min(inputs.size(), from + AT_A_TIME));
            slices.add(() -> {
                List<R> results = new ArrayList<>();
                throttle.work(() -> slice.forEach(input -> results.add(function.apply(input))));
                return results;
            });
        }
        try (ExecutorService threads = Executors.newFixedThreadPool(
                Runtime.getRuntime().availableProcessors(),
                Thread.ofPlatform().name("link-arithmetic").daemon().factory())) {
            List<R> all = new ArrayList<>();
            for (Future<List<R>> slice : threads.invokeAll(slices)) {
                all.addAll(slice.get());
            }
            return all;
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private static byte[] littleEndian(BigInteger number) {
        return Arrays.reverse(BigIntegers.asUnsignedByteArray(POINT_BYTES, number));
    }
}
