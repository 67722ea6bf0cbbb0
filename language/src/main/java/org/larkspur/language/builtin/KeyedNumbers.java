package org.larkspur.language.builtin;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Sha256;
import org.larkspur.language.value.Value;

/** {@code keyedUniform(K, cols, secret)} hashes each row of K to so many numbers from 0 to 1, which only the secret foretells. */
final class KeyedNumbers {
    private static final int HEX_DIGITS = 12;

    private KeyedNumbers() {}

    static void defineIn(Library library) {
        library.define("keyedUniform", "K, cols, secret", KeyedNumbers::uniform);
    }

    private static Value uniform(Call call) {
        Matrix keys = call.graph().need(call.central("K"));
        String secret = call.text("secret");
        long cols = call.size("cols");
        call.graph().meter().work((long) (100.0 * keys.rows() * (double) cols * (keys.cols() + secret.length())));
        return call.tabulate(keys.rows(), cols, (row, col) -> {
            double[] key = Arrays.copyOfRange(keys.values(), row * keys.cols(), (row + 1) * keys.cols());
            // Adding 0 makes one key of 0 and -0.
            String hash = Sha256.hex(
                    secret + Arrays.stream(key).mapToObj(cell -> cell + 0.0).toList() + col);
            return Math.scalb((double) Long.parseLong(hash, 0, HEX_DIGITS, 16), -4 * HEX_DIGITS);
        });
    }
}
