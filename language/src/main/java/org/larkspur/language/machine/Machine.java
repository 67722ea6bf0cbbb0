package org.larkspur.language.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Fork;
import org.larkspur.language.builtin.Arguments;
import org.larkspur.language.builtin.Builtin;
import org.larkspur.language.builtin.Call;
import org.larkspur.language.builtin.Conversions;
import org.larkspur.language.builtin.LevelCodes;
import org.larkspur.language.builtin.Naming;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.operator.Slices;
import org.larkspur.language.operator.Span;
import org.larkspur.language.program.Instruction;
import org.larkspur.language.program.Program;
import org.larkspur.language.syntax.Definition;
import org.larkspur.language.value.CallPlace;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.LoopNest;
import org.larkspur.language.value.Value;

/**
 * The stack machine. An instruction that throws leaves it as it was, so that the instruction can be run again. Branches
 * are taken from outside, since their conditions may not be known.
 */
final class Machine {
    private static final int MAX_CALL_DEPTH = 1000;
    private static final int MAX_CALLS_SET_ASIDE = 20_000;
    private static final int WORK_OF_AN_ITEM = 10;

    private final Program program;
    private final Arguments args;
    private final Graph graph;
    /** The latest come first, so that calls which have begun end before many others begin. */
    private final Deque<Coroutine> setAside = new ArrayDeque<>();

    private Coroutine running;
    private List<CallFrame> frames;
    private List<Value> stack;
    private final BranchHistory history;
    private final Map<Instruction[], LoopPositions> loops;

    Machine(Program program, Map<String, Object> args, Graph graph) {
        this.program = program;
        this.args = new Arguments(program.signature(), program.isOfTheLibrary(), program.arguments(), args, graph);
        this.graph = graph;
        resume(new Coroutine(List.of(new CallFrame(program.main(), 0, LoopNest.NONE)), null, 0, CallPlace.ofScript()));
        this.history = new BranchHistory(program.branches());
        this.loops = new IdentityHashMap<>();
    }

    /** Inside {@code lapply}, the copy has only the running call, and is good only until that returns. */
    Machine(Machine original) {
        program = original.program;
        args = original.args;
        graph = original.graph;
        resume(new Coroutine(original.frames, null, 0, original.running.order.copy()));
        frames.replaceAll(CallFrame::copy);
        stack.addAll(original.stack);
        history = new BranchHistory(original.history);
        loops = original.loops;
    }

    boolean hasEnded() {
        return frames.size() == 1 && next() instanceof Instruction.Return;
    }

    /** Once the script has ended, so that the runs which check it have their room. */
    void dropVariables() {
        Arrays.fill(frames.getFirst().slots, null);
    }

    Instruction next() {
        return frames.getLast().instruction();
    }

    /** Inside the prelude, it is the line of the script's call. */
    int line() {
        int depth = frames.size() - 1;
        while (lineOf(frames.get(depth)) == LarkspurException.NO_LINE) {
            depth--;
        }
        return lineOf(frames.get(depth));
    }

    /** Shapes that do not fit inside the prelude are the fault of the script's call, whose function the message then names. */
    LarkspurException located(LarkspurException failure) {
        return frames.stream()
                .filter(frame -> lineOf(frame) == LarkspurException.NO_LINE && Errors.isOfShapes(failure))
                .findFirst()
                .map(frame -> Errors.script(
                        "in " + frame.routine.definition().name() + ": " + failure.getMessage(), failure.hint()))
                .orElse(failure)
                .at(line());
    }

    private static int lineOf(CallFrame frame) {
        return frame.routine.lines()[frame.position];
    }

    /** Runs the next instruction, which is not a branch. */
    void step() {
        CallFrame frame = frames.getLast();
        int following = frame.position + 1;
        switch (frame.instruction()) {
            case Instruction.Load(int slot) -> load(frame, slot);
            case Instruction.Apply apply -> apply(apply);
            case Instruction.Push(Value constant) -> stack.add(constant);
            case Instruction.Store(int slot) -> frame.slots[slot] = stack.removeLast();
            case Instruction.Argument argument -> argument(argument);
            case Instruction.Jump(int target) -> following = target;
            case Instruction.Repeat loop -> following = loop.target();
            case Instruction.SkipIfGiven(int slot, int target) ->
                following = frame.slots[slot] == null ? following : target;
            case Instruction.Invoke invoke -> {
                invoke(invoke);
                return;
            }
            case Instruction.Return _ -> leave(frame);
            case Instruction.Branch _ -> throw new IllegalStateException("a branch is taken, not run");
        }
        frame.position = following;
    }

    private void load(CallFrame frame, int slot) {
        Value value = frame.get(slot);
        if (value instanceof Central central
                && isWarmStart(frame, central.cells().loops())) {
            central.cells().markAsWarmStart();
        }
        stack.add(value);
    }

    /** Whether the next instruction reads a loop's result from a variable to which a loop that began after it assigns. */
    private boolean isWarmStart(CallFrame frame, LoopNest ofValue) {
        return ofValue.hasEndedBy(frame.loops)
                && loopsOf(frame).carryingDepths()[frame.position]
                        > Math.max(0, ofValue.sharedWith(frame.loops).depth() - frame.around.depth());
    }

    /** A hash of the next instruction's position and of the calls that led there. */
    long code() {
        return frames.getLast().code();
    }

    LoopNest loops() {
        return frames.getLast().loops;
    }

    Central condition() {
        return Conversions.cast(graph, Shapes.scalar(graph, stack.getLast(), "a condition"), Central.Type.BOOLEAN);
    }

    void take(Instruction.Branch branch, boolean outcome) {
        stack.removeLast();
        history.record(branch, outcome);
        CallFrame frame = frames.getLast();
        frame.position = outcome ? frame.position + 1 : branch.otherwise();
        if (branch.role() == Instruction.Role.TESTS_LOOP) {
            frame.loops = frame.loops.tested(branch.id(), outcome, frame.around);
        }
    }

    Fork.Visit nextVisit(Instruction.Branch branch) {
        return history.nextVisit(branch);
    }

    Optional<Boolean> predict(Instruction.Branch branch) {
        return isInLapply() ? Optional.empty() : history.predict(branch);
    }

    private void argument(Instruction.Argument argument) {
        Optional<Value> given = args.find(argument.name());
        if (given.isEmpty() && !argument.hasFallback()) {
            throw Errors.script(
                    "the argument $" + argument.name() + " is not given", "Pass it, or give it a default with ifdef.");
        }
        if (given.isPresent()) {
            drop(argument.hasFallback() ? 1 : 0);
            stack.add(given.get());
        }
    }

    private void apply(Instruction.Apply apply) {
        Builtin builtin = apply.builtin();
        int[] positions = apply.positions();
        Value[] operands =
                new Value[builtin.parameters().size() + apply.furtherNames().size()];
        for (int i = 0; i < positions.length; i++) {
            operands[positions[i]] = stack.get(stack.size() - positions.length + i);
        }
        Call call = new Call(graph, builtin, operands, apply.furtherNames());
        if (!isInGroupingFunction()) {
            LevelCodes.requireNoArithmetic(call);
        }
        graph.effects().at(running.order);
        Value result = Naming.of(call, builtin.body().apply(call));
        if (result instanceof Items list) {
            graph.meter().work(WORK_OF_AN_ITEM * list.values().size());
            graph.meter().allocate(list.values().size());
        }
        drop(positions.length);
        if (builtin.results() > 1) {
            stack.addAll(((Items) result).values().subList(0, apply.results()));
        } else if (apply.results() == 1) {
            stack.add(result);
        }
    }

    private boolean isInGroupingFunction() {
        CallFrame frame = frames.getLast();
        return lineOf(frame) == LarkspurException.NO_LINE
                && LevelCodes.GROUPING_FUNCTIONS.contains(
                        frame.routine.definition().name());
    }

    private void invoke(Instruction.Invoke invoke) {
        if (frames.size() > MAX_CALL_DEPTH) {
            throw Errors.limit("calls are nested more than " + MAX_CALL_DEPTH + " deep", "Use a loop instead.");
        }
        List<Value> operands = stack.subList(stack.size() - invoke.positions().length, stack.size());
        if (invoke.forEach()) {
            if (setAside.size() > MAX_CALLS_SET_ASIDE) {
                throw Errors.limit(
                        "more than " + MAX_CALLS_SET_ASIDE + " calls of lapply are under way", "Use a loop instead.");
            }
            graph.meter().work(setAside.size());
            invokeForEach(invoke, new ArrayList<>(operands));
        } else {
            frames.add(frameFor(invoke, operands, code(), loops()));
            operands.clear();
        }
    }

    private CallFrame frameFor(Instruction.Invoke invoke, List<Value> operands, long call, LoopNest around) {
        int[] positions = invoke.positions();
        boolean scalar = positions.length > 0 && operands.getFirst() instanceof Central central && central.isScalar();
        CallFrame callee =
                new CallFrame(program.functions().get(scalar ? invoke.forScalars() : invoke.routine()), call, around);
        graph.meter().work(callee.slots.length);
        for (int i = 0; i < positions.length; i++) {
            Definition.Parameter declared =
                    callee.routine.definition().parameters().get(positions[i]);
            callee.slots[positions[i]] = Conversions.conform(graph, operands.get(i), declared);
        }
        return callee;
    }

    private void leave(CallFrame callee) {
        CallFrame caller = frames.get(frames.size() - 2);
        Value[] results = new Value[((Instruction.Invoke) caller.instruction()).results()];
        for (int i = 0; i < results.length; i++) {
            Definition.Parameter declared =
                    callee.routine.definition().results().get(i);
            results[i] = Conversions.conform(graph, callee.get(callee.routine.resultSlots()[i]), declared);
        }
        if (isInLapply() && running.ownFrames().size() == 1) {
            handBack(results[0]);
            return;
        }
        Collections.addAll(stack, results);
        frames.removeLast();
        caller.position++;
    }

    /** Sets up a call for each item of the first operand, or for each of its rows, and turns to the first. */
    private void invokeForEach(Instruction.Invoke invoke, List<Value> operands) {
        List<Coroutine> calls = new ArrayList<>();
        for (Value item : itemsOf(operands.getFirst())) {
            operands.set(0, item);
            calls.add(new Coroutine(frames, running, calls.size(), running.order.ofItem(calls.size())));
            calls.getLast().frames.add(frameFor(invoke, operands, code() + calls.size(), loops().ofItem(calls.size())));
        }
        drop(operands.size());
        running.order.passLapply();
        running.results = new Value[calls.size()];
        running.openCalls = calls.size();
        if (calls.isEmpty()) {
            endLapply(running, Items.of(List.of()));
            return;
        }
        setAside.addFirst(running);
        calls.reversed().forEach(setAside::addFirst);
        resume(setAside.removeFirst());
    }

    private List<Value> itemsOf(Value collection) {
        if (collection instanceof Items list) {
            return list.values();
        }
        Central matrix = Shapes.central(graph, collection, "lapply");
        return Items.of(IntStream.rangeClosed(1, Math.min(matrix.rows(), Items.MAX_TOTAL + 1))
                        .mapToObj(Central::integer)
                        .map(row -> Slices.read(graph, matrix, new Span.Between(row, row), new Span.All()))
                        .map(new Labels(List.of(), matrix.labels().cols())::on)
                        .toList())
                .values();
    }

    private void handBack(Value result) {
        Coroutine parent = running.parent;
        parent.results[running.place] = result;
        if (parent.openCalls == 1) {
            endLapply(parent, Items.of(List.of(parent.results)));
        }
        parent.openCalls--;
        // If none can run, one that waits is blocked again at once.
        resume(takeAside(Coroutine::canRun)
                .or(() -> takeAside(other -> other.openCalls == 0))
                .orElseThrow());
    }

    private static void endLapply(Coroutine caller, Items results) {
        caller.stack.add(results);
        caller.results = new Value[0];
        caller.frames.getLast().position++;
    }

    boolean isInLapply() {
        return running.parent != null;
    }

    /** Sets the running call aside until the value is known, if another can run meanwhile. */
    boolean turnToAnother(Lazy<?> awaited) {
        Optional<Coroutine> other = takeAside(Coroutine::canRun);
        other.ifPresent(next -> {
            running.awaited = awaited;
            setAside.addFirst(running);
            resume(next);
        });
        return other.isPresent();
    }

    private Optional<Coroutine> takeAside(Predicate<Coroutine> wanted) {
        for (Iterator<Coroutine> all = setAside.iterator(); all.hasNext(); ) {
            Coroutine next = all.next();
            if (wanted.test(next)) {
                all.remove();
                return Optional.of(next);
            }
        }
        return Optional.empty();
    }

    private void resume(Coroutine next) {
        running = next;
        frames = next.frames;
        stack = next.stack;
        next.awaited = null;
    }

    private void drop(int count) {
        for (int i = 0; i < count; i++) {
            stack.removeLast();
        }
    }

    /** Names the nodes of all that the script may still use. */
    void visitLive(Consumer<Lazy<?>> visitor) {
        running.visitLive(visitor);
        setAside.forEach(other -> other.visitLive(visitor));
    }

    void visitUsed(Consumer<Lazy<?>> visitor) {
        running.visitUsed(visitor);
        setAside.forEach(other -> other.visitUsed(visitor));
    }

    int depth() {
        return frames.size();
    }

    int position() {
        return frames.getLast().position;
    }

    /** Whether the next instruction is in a loop's test or body, or is called from there. */
    boolean isInLoop() {
        CallFrame frame = frames.getLast();
        return loopsOf(frame).inLoop().get(frame.position) || (frames.size() > 1 && isCalledFromLoop());
    }

    private LoopPositions loopsOf(CallFrame frame) {
        return loops.computeIfAbsent(frame.routine.code(), LoopPositions::of);
    }

    boolean isCalledFromLoop() {
        return hasCall(Instruction.Invoke::inLoop);
    }

    /**
     * A loop inside a {@code parfor} need not wait for its aggregates. The machine then reaches the other iterations of
     * that, and all of them share their round trips.
     */
    boolean isInParfor(Instruction.Repeat loop) {
        return loop.inParfor() || hasCall(Instruction.Invoke::inParfor);
    }

    private boolean hasCall(Predicate<Instruction.Invoke> wanted) {
        for (int caller = 0; caller < frames.size() - 1; caller++) {
            if (wanted.test((Instruction.Invoke) frames.get(caller).instruction())) {
                return true;
            }
        }
        return false;
    }
}
