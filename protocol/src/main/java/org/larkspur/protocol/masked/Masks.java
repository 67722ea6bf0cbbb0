package org.larkspur.protocol.masked;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.RingProduct;
import org.larkspur.protocol.Wire;

/** A stream of uniform ring elements: AES-256 in counter mode, under a key that serves this one stream. */
public final class Masks {
    public static final int SEED_BYTES = 32;

    private static final SecureRandom RANDOM = new SecureRandom();

    /** Many short calls get the cipher compiled with its intrinsics far sooner than a few long ones. */
    private static final byte[] ZEROS = new byte[8 << 10];

    private final Cipher cipher;
    private byte[] stream = {};

    Masks(Lineage hash) {
        byte[] key = HexFormat.of().parseHex(hash.toString());
        try {
            cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(new byte[16]));
        } catch (GeneralSecurityException e) {
            throw new AssertionError(e);
        }
    }

    public static ByteString freshSeed() {
        byte[] seed = new byte[SEED_BYTES];
        RANDOM.nextBytes(seed);
        return ByteString.copyFrom(seed);
    }

    /**
     * The masks of one site's operand. The key is the SHA-256 of the deal and of all that decides which values it will
     * hide. So even a dealer that repeats a seed cannot get one mask put on two different values.
     */
    public static Masks dealt(Wire.Deal deal, SiteId site, DataVersion version, Lineage operand) {
        return new Masks(Lineage.of("masks")
                .add(hex(deal.getSeed()))
                .add(site.name())
                .add(version.name())
                .add(operand)
                .add(deal.getPeer())
                .add(deal.getFirstRow())
                .add(deal.getRows())
                .add(deal.getPeerCols())
                .build());
    }

    /** One of the streams of a site's supplies. It is fresh if the site's ticket is, whatever seed the dealer chose. */
    static Masks supplied(Wire.Supplies supplies, String use) {
        return new Masks(Lineage.of("supplies")
                .add(hex(supplies.getSeed()))
                .add(hex(supplies.getOrder().getTicket()))
                .add(use)
                .build());
    }

    /** The dealer's term, t(R) S. It draws the masks block by block, as the two sites do. */
    public static RingMatrix product(MaskedProductShape shape, Masks callers, Masks hosts, CpuThrottle throttle)
            throws InterruptedException {
        RingMatrix left = shape.newBlock(shape.callerCols());
        RingMatrix right = shape.newBlock(shape.hostCols());
        RingMatrix sum = shape.newProduct();
        for (long first = 0; first < shape.rows(); first += left.rows()) {
            left.reshape(shape.blockRowsFrom(first));
            right.reshape(left.rows());
            throttle.work(() -> {
                callers.fill(left);
                hosts.fill(right);
                RingProduct.addCross(left, right, sum);
            });
        }
        return sum;
    }

    /** The stream's next bits. */
    public Bits bits(int words) {
        return Bits.of(next(words * Long.BYTES), words);
    }

    /** Overwrites the matrix with the stream's next cells. */
    public void fill(RingMatrix masks) {
        masks.read(next(masks.bytes()));
    }

    /** Overwrites one column. The stream gives the same cells however the rows are cut into blocks. */
    void fillColumn(RingMatrix masks, int col) {
        masks.readColumn(next(masks.rows() * RingMatrix.CELL_BYTES), col);
    }

    /** The next call overwrites the array, which may be longer than was asked for. */
    byte[] next(int bytes) {
        if (stream.length < bytes) {
            stream = new byte[bytes];
        }
        try {
            for (int at = 0; at < bytes; at += ZEROS.length) {
                int length = Math.min(ZEROS.length, bytes - at);
                if (cipher.update(ZEROS, 0, length, stream, at) != length) {
                    throw new IllegalStateException("the cipher held bytes back");
                }
            }
        } catch (GeneralSecurityException e) {
            throw new AssertionError(e);
        }
        return stream;
    }

    static String hex(ByteString seed) {
        if (seed.size() != SEED_BYTES) {
            throw new IllegalArgumentException("a seed has " + SEED_BYTES + " bytes");
        }
        return HexFormat.of().formatHex(seed.toByteArray());
    }
}
