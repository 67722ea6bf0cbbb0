package org.larkspur.masked;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.protocol.masked.Bits;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.protocol.masked.SecretCountShape;
import org.larkspur.protocol.masked.Triples;

/**
 * Compares counts with bounds, where each site has only a share of each count. The circuit is a ripple-carry adder that
 * finds the sign of the difference. It is evaluated on shares of bits as by Goldreich, Micali and Wigderson (1987), with a
 * dealer's triple for each AND (Beaver, 1991). All the counts go through it side by side, at one round trip a bit.
 */
final class Comparison {
    private final PeerSession peer;
    private final int valueBits;
    private final Bits a;
    private final Bits b;
    private final Bits c;

    /**
     * Checks the triples by sacrifice, as in MASCOT (Keller, Orsini and Scholl, 2016), repeated since a challenge is one bit.
     *
     * @param secret a stream that the two sites share and the dealer lacks
     * @throws Declined if the dealer has cheated
     */
    Comparison(PeerSession peer, SecretCountShape order, Triples triples, Masks secret)
            throws IOException, InterruptedException {
        this.peer = peer;
        this.valueBits = order.valueBits();
        this.a = triples.a().getFirst();
        this.b = triples.b();
        this.c = triples.c().getFirst();
        List<Bits> challenges = Stream.generate(() -> secret.bits(b.words()))
                .limit(Triples.SACRIFICES)
                .toList();
        Bits opened = peer.open(
                forEachSacrifice(k -> challenges.get(k).and(a).xor(triples.a().get(1 + k))));
        Bits residue = forEachSacrifice(k -> challenges
                .get(k)
                .and(c)
                .xor(triples.c().get(1 + k))
                .xor(opened.part(k, Triples.SACRIFICES).and(b)));
        peer.confirm(residue.toBytes(), Refusal.MALFORMED);
    }

    /**
     * This site's share of a bit for each count: whether it reaches its floor and is under its bound. Call it once, since the
     * triples are then used up.
     *
     * @param shares add up to the counts, modulo 2^64
     * @param floors 0 or 1
     * @param bounds from 1 to one more than the rows
     */
    Bits fallingShort(long[] shares, long[] floors, long[] bounds) throws IOException, InterruptedException {
        long[] lessBound = less(shares, at -> bounds[at]);
        long[] lessFloor = less(shares, at -> floors[at]);
        IntFunction<Bits> own = bit -> Bits.join(List.of(Bits.slice(lessBound, bit), Bits.slice(lessFloor, bit)));
        Bits carry = Bits.zeros(b.words() / valueBits);
        for (int bit = 0; bit < valueBits; bit++) {
            // The next carry is carry ^ ((caller's ^ carry) & (host's ^ carry)).
            Bits mixed = own.apply(bit).xor(carry);
            carry = carry.xor(peer.calls() ? and(mixed, carry, bit) : and(carry, mixed, bit));
        }
        Bits negative = own.apply(valueBits).xor(carry);
        return negative.part(0, 2).xor(negative.part(1, 2));
    }

    /** The caller alone takes a public number off its share. */
    private long[] less(long[] shares, IntToLongFunction amounts) {
        long[] differences = new long[shares.length];
        Arrays.setAll(differences, at -> shares[at] - (peer.calls() ? amounts.applyAsLong(at) : 0));
        return differences;
    }

    private Bits and(Bits x, Bits y, int round) throws IOException, InterruptedException {
        Bits maskOfX = a.part(round, valueBits);
        Bits maskOfY = b.part(round, valueBits);
        Bits opened = peer.open(Bits.join(List.of(x.xor(maskOfX), y.xor(maskOfY))));
        Bits d = opened.part(0, 2);
        Bits e = opened.part(1, 2);
        Bits share = c.part(round, valueBits).xor(d.and(maskOfY)).xor(e.and(maskOfX));
        return peer.calls() ? share.xor(d.and(e)) : share;
    }

    private static Bits forEachSacrifice(IntFunction<Bits> part) {
        return Bits.join(IntStream.range(0, Triples.SACRIFICES).mapToObj(part).toList());
    }
}
