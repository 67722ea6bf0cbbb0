package org.larkspur.kernels.ring;

import java.util.Optional;
import java.util.stream.IntStream;

/**
 * How far from zero the sum of two sites' scores may lie in a {@link SharedSigmoid}. Only the partner's part must be bounded.
 * The lender clamps its own, where the sigmoid of the sum is flat whatever the partner's is.
 *
 * @param size a power of two from 64 to 1,024
 */
public record Reach(int size) {
    public static final Reach WIDEST = new Reach(1024);

    private static final int LEAST = 64;

    /** From here on the sigmoid is within 2^-52 of 0 or 1. */
    private static final int FLAT = 36;

    public Reach {
        if (size < LEAST || size > 1024 || Integer.bitCount(size) != 1) {
            throw new IllegalArgumentException("no such reach");
        }
    }

    /** The least that holds a partner's part of this magnitude. Empty if none does, or if it is not a number. */
    public static Optional<Reach> holding(double magnitude) {
        return IntStream.iterate(LEAST, size -> size <= WIDEST.size, size -> 2 * size)
                .mapToObj(Reach::new)
                .filter(reach -> magnitude <= reach.partnersLimit())
                .findFirst();
    }

    public double partnersLimit() {
        return (size - FLAT - 1) / 2.0;
    }

    public double lendersLimit() {
        return (size + FLAT - 1) / 2.0;
    }

    int cells() {
        return 4 * size;
    }

    int words() {
        return cells() / Long.SIZE;
    }
}
