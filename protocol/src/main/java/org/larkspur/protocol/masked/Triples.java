package org.larkspur.protocol.masked;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One site's shares of Beaver's triples of bits: for each copy k, the two sites' shares add up to values with {@code c[k]
 * = a[k] & b}. The first copy is for use. The others are sacrificed to check it, each halving a cheating dealer's chance.
 */
public record Triples(List<Bits> a, Bits b, List<Bits> c) {
    public static final int SACRIFICES = 40;

    static final int COPIES = 1 + SACRIFICES;

    /** All at random, so that one site's c needs a correction. */
    static Triples drawn(Masks stream, int words) {
        return new Triples(copies(stream, words), stream.bits(words), copies(stream, words));
    }

    /** What either site must add to its c. */
    Bits correctionWith(Triples other) {
        Bits wholeB = b.xor(other.b);
        return Bits.join(IntStream.range(0, COPIES)
                .mapToObj(k ->
                        a.get(k).xor(other.a.get(k)).and(wholeB).xor(c.get(k)).xor(other.c.get(k)))
                .toList());
    }

    Triples corrected(Bits correction) {
        return new Triples(
                a,
                b,
                IntStream.range(0, COPIES)
                        .mapToObj(k -> c.get(k).xor(correction.part(k, COPIES)))
                        .toList());
    }

    private static List<Bits> copies(Masks stream, int words) {
        return Stream.generate(() -> stream.bits(words)).limit(COPIES).toList();
    }
}
