package org.larkspur.site.policy;

import java.util.Optional;
import java.util.stream.DoubleStream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Verdict;

/**
 * Sums that the site takes for itself, to learn whether a job's arguments are safe on its rows. They never leave.
 *
 * @param least the gate must clear them, and none may lie between zero and this
 */
public record Probe(Fragment.Sums sums, long least, Refusal otherwise) {
    public Optional<Refusal> objectionAfter(Verdict verdict) {
        return switch (verdict.answer()) {
            case Cells(Matrix found, var _)
            when DoubleStream.of(found.values()).noneMatch(sum -> sum > 0 && sum < least) -> Optional.empty();
            case Refusal other when other.code() != ErrorCode.TOO_FEW_ROWS -> Optional.of(other);
            default -> Optional.of(otherwise);
        };
    }
}
