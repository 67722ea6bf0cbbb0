package org.larkspur.kernels.dense;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.testing.KnownIssue;

class ProductsTest {
    /** A replay finds a script's aggregates by the bits of its values, so those must not depend on what is compiled by then. */
    @Test
    void aProductKeepsItsBitsOnceItIsCompiled() {
        Random random = new Random(1);
        Matrix left = Cellwise.tabulate(64, 67, (_, _) -> random.nextGaussian());
        Matrix right = Cellwise.tabulate(67, 4, (_, _) -> random.nextGaussian());

        assertThat(Stream.generate(() -> Products.times(left, right))
                        .limit(30_000)
                        .distinct()
                        .count())
                .isOne();
    }

    @Test
    @KnownIssue(value = "K22: the order of a sum follows the width of the machine's vectors", symptom = "the last bits")
    void aProductHasTheSameBitsOnAMachineWithNarrowerVectors() throws IOException, InterruptedException {
        Process narrow = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--add-modules=jdk.incubator.vector",
                        "-XX:MaxVectorSize=8",
                        "-Xmx64m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ProductsTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String bits = new String(narrow.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(narrow.waitFor()).isZero();
        assertThat(bits).as("the last bits").isEqualTo(bitsOfAProduct());
    }

    public static void main(String[] args) {
        System.out.print(bitsOfAProduct());
    }

    private static String bitsOfAProduct() {
        Random random = new Random(1);
        Matrix square = Cellwise.tabulate(67, 67, (_, _) -> random.nextGaussian());
        return Integer.toHexString(
                Arrays.hashCode(Products.times(square, square).values()));
    }
}
