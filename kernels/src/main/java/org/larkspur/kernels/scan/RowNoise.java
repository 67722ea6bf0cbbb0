package org.larkspur.kernels.scan;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.larkspur.algebra.rows.Perturbation.GOLDEN_RATIO;
import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.Perturbation;

/**
 * The errors of a {@link Perturbation}, for {@link Lanes#padded} arrays. They have the very bits of its scalar methods. One
 * object serves one thread. Each stage is a loop of its own, since the compiler boxes the vectors of a long one.
 */
public final class RowNoise {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final int AT_ONCE = 256;
    private static final long INFINITE = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    private static final long LEAST_NORMAL = Double.doubleToRawLongBits(Double.MIN_NORMAL);

    /** Adding a small whole number to its bits adds that number to it. Before AVX-512 there is no other quick conversion. */
    private static final double MAGIC = 0x1.8p52;

    private final long[] units = new long[AT_ONCE];

    /** {@link Perturbation#function} of each argument. The two arrays are not the same. */
    public void function(
            Perturbation how, VectorFunctions.Library library, UnaryOp function, double[] in, double[] out, int count) {
        if (function == UnaryOp.SIGMOID) {
            library.map(UnaryOp.NEGATE, in, out, count);
            library.map(UnaryOp.EXP, out, out, count);
        } else {
            library.map(function, in, out, count);
        }
        if (function.isWave()) {
            for (int i = 0; i < count; i++) {
                out[i] = function.offPeak(in[i], out[i]);
            }
        }
        move(how, function, in, out, count);
    }

    private void move(Perturbation how, UnaryOp function, double[] in, double[] results, int count) {
        Perturbation.Errors errors = how.ofResults();
        boolean sigmoid = function == UnaryOp.SIGMOID;
        long start = errors.keyAfter((sigmoid ? UnaryOp.EXP : function).ordinal());
        for (int from = 0; from < count; from += AT_ONCE) {
            int length = Math.min(AT_ONCE, count - from);
            hash(errors, start, sigmoid ? Long.MIN_VALUE : 0, in, from, length);
            draw(errors, length);
            move(results, from, length);
        }
        switch (function) {
            case SIGMOID -> {
                DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
                for (int i = 0; i < count; i += LANES) {
                    one.div(one.add(at(results, i))).intoArray(results, i);
                }
            }
            case SIN, COS, TANH -> clamp(results, count, -1, 1);
            case COSH -> clamp(results, count, 1, Double.POSITIVE_INFINITY);
            default -> {}
        }
    }

    /** {@link Perturbation#doubled} of each product, in place. */
    public void doubled(Perturbation how, double[] products, int count) {
        Perturbation.Errors errors = how.ofSums();
        for (int i = 0; i < count; i += LANES) {
            at(products, i).mul(2).intoArray(products, i);
        }
        for (int from = 0; from < count; from += AT_ONCE) {
            int length = Math.min(AT_ONCE, count - from);
            hash(errors, errors.keyAfter(0), 0, products, from, length);
            draw(errors, length);
            addPlaces(products, from, length);
        }
    }

    /** @param flip the bits of each operand that are to be taken the other way */
    private void hash(Perturbation.Errors errors, long start, long flip, double[] operands, int from, int length) {
        long half = errors.halfOfIgnored();
        int ignored = errors.ignoredBits();
        long seed = start + errors.salt();
        for (int i = 0; i < length; i += LANES) {
            LongVector bits = at(operands, from + i).reinterpretAsLongs().lanewise(XOR, flip);
            bits = bits.add(half).lanewise(LSHR, ignored).add(seed);
            bits = bits.lanewise(XOR, bits.lanewise(LSHR, 32)).mul(GOLDEN_RATIO);
            bits = bits.lanewise(XOR, bits.lanewise(LSHR, 29)).mul(GOLDEN_RATIO);
            bits.lanewise(XOR, bits.lanewise(LSHR, 32)).intoArray(units, i);
        }
    }

    /** Turns the hashes into units in the last place. */
    private void draw(Perturbation.Errors errors, int length) {
        long mirrored = errors.side() < 0 ? -1 : 0;
        int shareAt = errors.shareAt();
        long least = errors.least();
        long spread = errors.spread();
        for (int i = 0; i < length; i += LANES) {
            LongVector random = LongVector.fromArray(LONGS, units, i);
            LongVector negative = random.and(31)
                    .sub(Perturbation.UPWARD_OF_32)
                    .lanewise(ASHR, 63)
                    .lanewise(XOR, mirrored);
            LongVector share = random.lanewise(LSHR, shareAt).and(0xffff);
            LongVector size = share.mul(spread).add(0x8000).lanewise(LSHR, 16).add(least);
            size.lanewise(XOR, negative).sub(negative).intoArray(units, i);
        }
    }

    private void move(double[] results, int from, int length) {
        for (int i = 0; i < length; i += LANES) {
            LongVector bits = at(results, from + i).reinterpretAsLongs();
            LongVector size = bits.and(Long.MAX_VALUE);
            VectorMask<Long> isShort = size.and(0xffffffffL)
                    .eq(0)
                    .and(size.compare(GE, LEAST_NORMAL).or(size.eq(0)))
                    .or(size.compare(GT, INFINITE));
            LongVector moved =
                    size.add(LongVector.fromArray(LONGS, units, i)).max(0).min(INFINITE);
            moved.or(bits.and(Long.MIN_VALUE))
                    .blend(bits, isShort)
                    .reinterpretAsDoubles()
                    .intoArray(results, from + i);
        }
    }

    private void addPlaces(double[] sums, int from, int length) {
        long magic = Double.doubleToRawLongBits(MAGIC);
        for (int i = 0; i < length; i += LANES) {
            DoubleVector sum = at(sums, from + i);
            LongVector size = sum.reinterpretAsLongs().and(Long.MAX_VALUE);
            VectorMask<Long> isShort = size.and(0xffffffffL)
                    .eq(0)
                    .and(size.compare(GE, LEAST_NORMAL).or(size.eq(0)))
                    .or(size.compare(GT, INFINITE));
            DoubleVector place =
                    size.and(INFINITE).max(LEAST_NORMAL).reinterpretAsDoubles().mul(0x1p-52);
            DoubleVector places = LongVector.fromArray(LONGS, units, i)
                    .add(magic)
                    .reinterpretAsDoubles()
                    .sub(MAGIC);
            sum.add(place.mul(places))
                    .reinterpretAsLongs()
                    .blend(sum.reinterpretAsLongs(), isShort)
                    .reinterpretAsDoubles()
                    .intoArray(sums, from + i);
        }
    }

    private static void clamp(double[] results, int count, double least, double greatest) {
        for (int i = 0; i < count; i += LANES) {
            at(results, i).max(least).min(greatest).intoArray(results, i);
        }
    }

    private static DoubleVector at(double[] values, int i) {
        return DoubleVector.fromArray(SPECIES, values, i);
    }
}
