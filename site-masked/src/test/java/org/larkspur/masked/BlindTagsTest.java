package org.larkspur.masked;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.bouncycastle.crypto.hash2curve.HashToCurveProfile;
import org.bouncycastle.crypto.hash2curve.HashToEllipticCurve;
import org.bouncycastle.util.Arrays;
import org.junit.jupiter.api.Test;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.testing.KnownIssue;

class BlindTagsTest {
    /** RFC 9380, section 10.1: a protocol that needs a random oracle must not use its nonuniform encoding. */
    @Test
    @KnownIssue(value = "LK12: private matching maps borrowers to the curve nonuniformly", symptom = "hash_to_curve")
    void aBorrowersPointIsUniformOnTheCurve() {
        BorrowerHash borrower = BorrowerHash.ofKey(7);
        byte[] message = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(borrower.high())
                .putLong(borrower.low())
                .array();
        HashToEllipticCurve curve =
                HashToEllipticCurve.getInstance(HashToCurveProfile.CURVE25519W_XMD_SHA_512_ELL2, "larkspur-link-v1");

        assertThat(new BigInteger(1, Arrays.reverse(BlindTags.pointOf(borrower))))
                .as("the point of hash_to_curve")
                .isEqualTo(curve.getAffineXY(curve.hashToCurve(message)).getX());
    }
}
