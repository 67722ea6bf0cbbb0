package org.larkspur.language.value;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.PrintedLine;
import org.larkspur.language.Rehearsal;
import org.larkspur.language.Rounding;

/** A node of the operator DAG. Once it is settled it lets go of its inputs, so a long loop leaves no chain behind. */
public final class Lazy<T> {
    private static final Lazy<?>[] NO_INPUTS = {};

    public enum State {
        PENDING,
        KNOWN,
        /** Only in a rehearsal: it would be known by now. */
        UNKNOWN,
        FAILED
    }

    enum Kind {
        /** Computed at the centre from its inputs' contents. */
        COMPUTED,
        /** The same, but a gate's refusal of its input does not fail it. */
        RECOVERING,
        /** A recipe for the sites, for which placeholders will do as inputs. */
        DESCRIBED,
        /** The answer to the fragment that is its one input, or else what its recipe gives. */
        AGGREGATE
    }

    /** Where a number comes from that no step has computed. */
    public enum Given {
        IN_THE_SCRIPT,
        AS_AN_ARGUMENT
    }

    final Kind kind;
    final int line;
    Lazy<?>[] inputs;
    Supplier<T> recipe;
    State state = State.PENDING;
    T value;
    LarkspurException failure;
    boolean restsOnPlaceholder;

    /** Null if it was computed. */
    Given given;

    /** Whether its recipe looks for itself at which of its inputs have failed. */
    boolean outlivesInputs;

    /** Whether it was computed from an aggregate that is not whole. It may have come out whole all the same. */
    boolean restsOnRounding;

    /** Whether it is the outcome of a discontinuous operation, which passes on no last bits. */
    boolean isDiscrete;

    /** An aggregate's question, from when its fragment is known until it is answered. */
    PendingAggregate question;

    /** Only of an aggregate. */
    Rounding.Asking place;

    /** Only in a rehearsal, and only for a central value that a plan lists. */
    Rehearsal.Origin origin;

    /** Only in a pooled run, and only for a matrix with a row or a column for each borrower. */
    PooledRows pooledRows;

    /** How many round trips away it is, as of the last sweep. */
    int trips;

    /** The last round trip whose answers it rests on, counting from 1, or 0 if it owes nothing to the data. */
    int newestTrip;

    int sweep;

    /** The instruction that made it, if that was in a loop. */
    Object loopInstruction;

    /** Those that were running when it was made. */
    LoopNest loops = LoopNest.NONE;

    boolean isWarmStart;

    /** Only of a string with numbers in it. */
    List<PrintedLine.Piece> pieces = List.of();

    /** Only in a run that carries ranges. */
    RangeTracker.Track track;

    /** The verdicts on which a recipe for the sites is right. Its aggregates are asked beside them, and then wait for them. */
    Lazy<?>[] conditions = NO_INPUTS;

    Lazy(Kind kind, int line, Supplier<T> recipe, Lazy<?>[] inputs) {
        this.kind = kind;
        this.line = line;
        this.recipe = recipe;
        this.inputs = inputs;
    }

    public static <T> Lazy<T> known(T value) {
        Lazy<T> node = new Lazy<>(Kind.COMPUTED, LarkspurException.NO_LINE, null, NO_INPUTS);
        node.state = State.KNOWN;
        node.value = value;
        return node;
    }

    public State state() {
        return state;
    }

    public boolean isKnown() {
        return state == State.KNOWN;
    }

    public boolean isPending() {
        return state == State.PENDING;
    }

    /** Whether it is still computed although that input has failed. */
    boolean survives(Lazy<?> failed) {
        return kind == Kind.RECOVERING ? failed.isRefused() : outlivesInputs && !endsTheRun(failed.failure);
    }

    /** Whether it has failed for a gate's refusal, from which a script can recover. */
    boolean isRefused() {
        return state == State.FAILED && failure.code() == ErrorCode.TOO_FEW_ROWS;
    }

    /** Whether the failure is the run's, and not just that of a value, which the script might never use. */
    static boolean endsTheRun(LarkspurException failure) {
        return switch (failure.code()) {
            case SCRIPT_ERROR, UNSUPPORTED, NUMERICALLY_UNSTABLE, TOO_FEW_ROWS -> false;
            default -> true;
        };
    }

    /** Whether it is pending or has failed. */
    boolean isInDoubt() {
        return state == State.PENDING || state == State.FAILED;
    }

    public boolean isGiven(Given how) {
        return given == how;
    }

    public int trips() {
        return trips;
    }

    boolean restsOnPlaceholder() {
        return restsOnPlaceholder;
    }

    public T get() {
        if (state != State.KNOWN) {
            throw new IllegalStateException("the value is " + state);
        }
        return value;
    }

    /** What an aggregate asks, once its input is known. */
    Optional<Fragment> fragment() {
        return ((Optional<?>) inputs[0].get()).map(Fragment.class::cast);
    }

    public void throwIfFailed() {
        if (state == State.FAILED) {
            throw failure;
        }
    }

    void settle(State outcome) {
        state = outcome;
        inputs = NO_INPUTS;
        recipe = null;
        question = null;
        trips = 0;
    }

    void fail(LarkspurException reason) {
        failure = reason.at(line);
        settle(State.FAILED);
    }

    public LoopNest loops() {
        return loops;
    }

    /** A later loop goes on from this result of an earlier one. A moderate drift is then measured at the end of the later loop. */
    public void markAsWarmStart() {
        isWarmStart = true;
    }
}
