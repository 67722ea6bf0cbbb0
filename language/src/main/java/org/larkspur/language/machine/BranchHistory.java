package org.larkspur.language.machine;

import java.util.Optional;
import org.larkspur.language.Fork;
import org.larkspur.language.program.Instruction;

/**
 * Predicts branches as a processor does. One that has always gone the same way is expected to again, and a loop is
 * expected to go on. Otherwise the last three outcomes pick a counter, which must have been right twice running: a
 * wrong guess costs the sites arithmetic, while no guess costs only a round trip.
 */
final class BranchHistory {
    private static final int PATTERNS = 8;
    private static final int CONFIDENT = 2;

    // Each branch has a counter for each pattern, then its last outcomes, then the outcomes that it has ever had.
    private static final int RECENT = PATTERNS;
    private static final int SEEN = PATTERNS + 1;
    private static final int STRIDE = PATTERNS + 2;
    private static final int SEEN_TRUE = 1;
    private static final int SEEN_FALSE = 2;

    private final byte[] state;
    private final int[] visits;

    BranchHistory(int branches) {
        state = new byte[branches * STRIDE];
        visits = new int[branches];
    }

    BranchHistory(BranchHistory original) {
        state = original.state.clone();
        visits = original.visits.clone();
    }

    Fork.Visit nextVisit(Instruction.Branch branch) {
        return new Fork.Visit(branch.id(), visits[branch.id()]);
    }

    Optional<Boolean> predict(Instruction.Branch branch) {
        int base = branch.id() * STRIDE;
        int counter = state[base + state[base + RECENT]];
        return switch (state[base + SEEN]) {
            case 0 -> branch.role() == Instruction.Role.TESTS_LOOP ? Optional.of(true) : Optional.empty();
            case SEEN_TRUE -> Optional.of(true);
            case SEEN_FALSE -> Optional.of(false);
            default -> Math.abs(counter) >= CONFIDENT ? Optional.of(counter > 0) : Optional.empty();
        };
    }

    void record(Instruction.Branch branch, boolean outcome) {
        visits[branch.id()]++;
        int base = branch.id() * STRIDE;
        int pattern = state[base + RECENT];
        int counter = state[base + pattern];
        int towards = outcome ? 1 : -1;
        state[base + pattern] =
                (byte) (counter * towards < 0 ? 0 : Math.clamp(counter + towards, -CONFIDENT, CONFIDENT));
        state[base + RECENT] = (byte) ((pattern * 2 + (outcome ? 1 : 0)) % PATTERNS);
        state[base + SEEN] |= (byte) (outcome ? SEEN_TRUE : SEEN_FALSE);
    }
}
