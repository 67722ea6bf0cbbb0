package org.larkspur.algebra.rows;

import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/** One step of a {@link RowExpr}. Where an operator takes several inputs, one of a single column is repeated across. */
public sealed interface RowOp {
    /** A dataset's columns. No inputs. */
    record Source(DatasetName dataset, int cols) implements RowOp {}

    /** The same 1 x k values in every row. No inputs. */
    record Constant(Matrix row) implements RowOp {}

    /** Some columns of the input, counted from 0, in any order. */
    record Select(int[] columns) implements RowOp {}

    /** The inputs side by side. */
    record Concat() implements RowOp {}

    record Unary(UnaryOp function) implements RowOp {}

    record Binary(BinaryOp function) implements RowOp {}

    /** The second input where the first is not zero, and the third elsewhere. */
    record Choose() implements RowOp {}

    /** The input times a broadcast matrix. */
    record Product(Matrix factor) implements RowOp {}

    /** Each row's cells folded into one. */
    record Fold(RowFold function) implements RowOp {}

    /** One in every row of these sites, and zero in every other's. The input only says which dataset is meant. */
    record HeldBy(List<SiteId> sites) implements RowOp {}

    /**
     * A number from 1 to {@code count}, drawn for each row from a hash of its key under its site's own secret. The input
     * only says which dataset is meant, and so at which sites this column lies.
     */
    record RandomFold(int count, long seed) implements RowOp {
        public RandomFold {
            if (count < 2) {
                throw new IllegalArgumentException("fewer than two folds");
            }
        }

        /** Folds of other counts or seeds are independent. The mixing is SplitMix64's. */
        public int of(long keyHash) {
            return 1 + (int) Math.unsignedMultiplyHigh(mix(keyHash ^ mix(mix(seed) + count)), count);
        }

        private static long mix(long bits) {
            long mixed = bits + 0x9E37_79B9_7F4A_7C15L;
            mixed = (mixed ^ (mixed >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
            mixed = (mixed ^ (mixed >>> 27)) * 0x94D0_49BB_1331_11EBL;
            return mixed ^ (mixed >>> 31);
        }
    }

    /** An operator with other rounding errors, for the accuracy check. It has that operator's inputs. */
    record Perturbed(RowOp op, Perturbation how) implements RowOp {
        public Perturbed {
            if (!Perturbation.appliesTo(op)) {
                throw new IllegalArgumentException("an operator that cannot be perturbed");
            }
        }
    }

    /** Whether its result can only be 0 or 1. */
    default boolean isLogical() {
        return (this instanceof Unary unary && unary.function().isLogical())
                || (this instanceof Binary binary && binary.function().isLogical());
    }

    /** The operator, but for its rounding. */
    default RowOp unperturbed() {
        return this instanceof Perturbed perturbed ? perturbed.op : this;
    }

    /** The input, which the site is asked to hold for later steps of the attempt. It has its input's lineage. */
    record Keep() implements RowOp {}

    /** What an earlier {@link Keep} left, under the same filters. It has that value's lineage, and no inputs. */
    record Recall(Lineage kept, int cols) implements RowOp {}
}
