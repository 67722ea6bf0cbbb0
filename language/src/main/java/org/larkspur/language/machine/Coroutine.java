package org.larkspur.language.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.larkspur.language.value.CallPlace;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Value;

/** The script itself, or one of the calls that {@code lapply} makes. While one waits for the sites, another can run. */
final class Coroutine {
    /** It shares its callers' frames with its parent. They stay as they are until it has ended. */
    final List<CallFrame> frames;

    final List<Value> stack = new ArrayList<>();

    /** Null for the script itself. */
    final Coroutine parent;

    /** Its place among the parent's results. */
    final int place;

    final CallPlace order;

    /** Of the {@code lapply} at which it stands. Null where a call has not ended. */
    Value[] results = {};

    int openCalls;

    /** Null unless it was set aside for want of this value. */
    Lazy<?> awaited;

    Coroutine(List<CallFrame> frames, Coroutine parent, int place, CallPlace order) {
        this.order = order;
        this.frames = new ArrayList<>(frames);
        this.parent = parent;
        this.place = place;
    }

    boolean canRun() {
        return openCalls == 0 && (awaited == null || !awaited.isPending());
    }

    List<CallFrame> ownFrames() {
        return parent == null ? frames : frames.subList(parent.frames.size(), frames.size());
    }

    void visitLive(Consumer<Lazy<?>> visitor) {
        ownFrames().forEach(frame -> frame.visitLive(visitor));
        stack.forEach(value -> value.visit(visitor));
        for (Value result : results) {
            if (result != null) {
                result.visit(visitor);
            }
        }
    }

    void visitUsed(Consumer<Lazy<?>> visitor) {
        ownFrames().forEach(frame -> frame.visitUsed(visitor));
        if (awaited != null && awaited.isPending()) {
            visitor.accept(awaited);
        }
    }
}
