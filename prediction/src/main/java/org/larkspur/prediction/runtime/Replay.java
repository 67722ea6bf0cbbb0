package org.larkspur.prediction.runtime;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Progress;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;

/**
 * The script run once more from its first line, on replies that are not all true. If it fails, that says nothing about
 * the job, and it just asks no more.
 */
final class Replay {
    private final PlannedRun run;
    private final MemoryAccount account = MemoryAccount.current();
    private final Set<Object> parts = new HashSet<>();
    private boolean broken;

    Replay(Supplier<PlannedRun> start) {
        MemoryAccount noting = (part, cells) -> {
            parts.add(part);
            account.hold(part, cells);
        };
        this.run = ScopedValue.where(MemoryAccount.OF_JOB, noting).call(start::get);
    }

    List<Question> questions() {
        try {
            return broken ? List.of() : run.questions();
        } catch (LarkspurException failure) {
            breakOn(failure);
            return List.of();
        }
    }

    void answer(List<Reply> replies) {
        try {
            broken = broken || run.answer(replies).isPresent();
        } catch (LarkspurException failure) {
            breakOn(failure);
        }
    }

    /** Empty unless it has reached the script's end. */
    Optional<Progress.Finished> result() {
        return questions().isEmpty() && !broken ? Optional.of(run.result()) : Optional.empty();
    }

    /** Gives its memory back to the job. */
    void close() throws InterruptedException {
        broken = true;
        for (Object part : parts) {
            account.hold(part, 0);
        }
    }

    private void breakOn(LarkspurException failure) {
        if (failure.code() == ErrorCode.CANCELLED) {
            throw failure;
        }
        broken = true;
    }
}
