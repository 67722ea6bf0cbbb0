package org.larkspur.kernels.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.Perturbation;

/** The vector form of a perturbed run's errors has the bits of the scalar one. */
class RowNoiseTest {
    private static final double[] AWKWARD = {
        0,
        -0.0,
        1,
        -1,
        0.5,
        1e-17,
        1e-8,
        20,
        -40,
        709.78,
        -744,
        1e-300,
        -3e-310,
        Double.MIN_VALUE,
        0x1p-1030,
        Double.MIN_NORMAL,
        Double.MAX_VALUE,
        -Double.MAX_VALUE / 2,
        Math.PI / 2,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY,
        Double.NaN
    };
    private static final int COUNT = 601;
    private static final List<Perturbation> EVERY_KIND = IntStream.range(0, 2 * Perturbation.DRAWS)
            .mapToObj(kind -> new Perturbation(kind / 2, kind % 2 == 1, false))
            .toList();

    private final SplittableRandom random = new SplittableRandom(1);
    private final RowNoise noise = new RowNoise();

    private double[] operands() {
        double[] operands = random.doubles(Lanes.padded(COUNT), -1, 1)
                .map(x -> Math.scalb(x, random.nextInt(-3, 6)))
                .toArray();
        System.arraycopy(AWKWARD, 0, operands, random.nextInt(COUNT - AWKWARD.length), AWKWARD.length);
        return operands;
    }

    @Test
    void everyLibraryFunction() {
        for (Perturbation how : EVERY_KIND) {
            for (UnaryOp function : UnaryOp.values()) {
                if (function.isTranscendental()) {
                    double[] in = operands();
                    double[] out = new double[in.length];

                    noise.function(how, VectorFunctions::mapByDefinition, function, in, out, COUNT);

                    assertThat(Arrays.copyOf(out, COUNT))
                            .as("%s under %s", function, how)
                            .isEqualTo(Arrays.stream(in, 0, COUNT)
                                    .map(x -> how.function(function, x, function.apply(x)))
                                    .toArray());
                }
            }
        }
    }

    /** So many rounds that the later ones run the compiled code. */
    @Test
    void doubledProducts() {
        for (int round = 0; round < 2000; round++) {
            Perturbation how = EVERY_KIND.get(round % EVERY_KIND.size());
            double[] products = operands();
            double[] expected =
                    Arrays.stream(products, 0, COUNT).map(how::doubled).toArray();

            noise.doubled(how, products, COUNT);

            assertThat(Arrays.copyOf(products, COUNT)).as("%s", how).isEqualTo(expected);
        }
    }
}
