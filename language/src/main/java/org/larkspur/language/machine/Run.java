package org.larkspur.language.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Execution;
import org.larkspur.language.Fork;
import org.larkspur.language.Operands;
import org.larkspur.language.Progress;
import org.larkspur.language.Rounding;
import org.larkspur.language.SolverLoop;
import org.larkspur.language.Speculation;
import org.larkspur.language.program.ConjugateGradient;
import org.larkspur.language.program.Instruction;
import org.larkspur.language.program.Program;
import org.larkspur.language.value.Blocked;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Datasets;
import org.larkspur.language.value.Effects;
import org.larkspur.language.value.Footprint;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.GraphWalk;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Limits;
import org.larkspur.language.value.Meter;
import org.larkspur.language.value.RangeTracker;
import org.larkspur.language.value.Trace;

/**
 * Drives the machine between round trips. At a condition that the next round trip will decide, it keeps a copy of the
 * machine and goes on along the predicted path, so that the aggregates there share that trip. A right guess costs
 * nothing; after a wrong one the copy takes over.
 */
sealed class Run implements Execution permits RehearsedRun {
    private static final int MAX_GUESSES = 4;
    private static final int MAX_INSTRUCTIONS_ON_A_GUESS = 5000;

    final Graph graph;
    Machine machine;
    private final Program program;
    private final Speculation speculation;

    private final List<Guess> guesses = new ArrayList<>();
    private Optional<Lazy<?>> awaited = Optional.empty();
    private Optional<RefusalDiagnosis> diagnosis = Optional.empty();
    private boolean atBackEdge;
    private Map<Fork.Visit, Boolean> arms = Map.of();
    private final List<PossibleFork> possibleForks = new ArrayList<>();
    private Operands operands = new Operands();

    /** Its condition may still be pending. */
    private record PossibleFork(Fork.Visit visit, boolean outcome, int line, RangeTracker.Doubt doubt) {}

    /** @param before the machine at the branch */
    private record Guess(
            Central condition,
            boolean outcome,
            Machine before,
            Effects.Mark effects,
            long instructions,
            int possibleForks,
            Operands operands) {}

    Run(Program program, Map<String, Object> args, Datasets datasets, Rounding rounding, Speculation speculation) {
        this(
                program,
                args,
                datasets,
                rounding,
                speculation,
                datasets instanceof Datasets.Pooled
                        ? Limits.POOLED
                        : program.isOfTheLibrary() ? Limits.LIBRARY : Limits.FEDERATED,
                Optional.empty());
    }

    Run(
            Program program,
            Map<String, Object> args,
            Datasets datasets,
            Rounding rounding,
            Speculation speculation,
            Limits limits,
            Optional<Trace> rehearsal) {
        Meter meter = new Meter(rounding.ranges().isPresent() ? limits.forRanges() : limits, this::liveCells);
        this.graph = new Graph(datasets, rounding, meter, rehearsal);
        this.machine = new Machine(program, Map.copyOf(args), graph);
        this.program = program;
        this.speculation = speculation;
    }

    @Override
    public Progress advance() {
        if (diagnosis.isEmpty()) {
            try {
                return proceed();
            } catch (LarkspurException failure) {
                Fragment refused = graph.refusedBy(failure).orElseThrow(() -> failure);
                diagnosis = Optional.of(
                        new RefusalDiagnosis(failure, refused, ((Datasets.Federated) graph.datasets()).catalog()));
            }
        }
        return diagnosis.get().advance();
    }

    @Override
    public List<String> lastPrinted(int most) {
        Effects effects = graph.effects();
        return effects.lastPrinted(guesses.isEmpty() ? effects.mark() : guesses.getFirst().effects, most);
    }

    private Progress proceed() {
        while (true) {
            // Answers first settle the nodes, and the nodes the guesses; only then is it known where to go on from.
            boolean pending = sweep().finish();
            settleGuesses();
            if (!atBackEdge || !pending || graph.backlog().allowsIteration()) {
                do {
                    run();
                } while (graph.backlog().allowsAnotherCall()
                        && awaited.filter(machine::turnToAnother).isPresent());
            }
            GraphWalk sweep = sweep();
            if (sweep.finish()) {
                return sweep.startTrip();
            }
            if (guesses.isEmpty() && machine.hasEnded()) {
                Progress.Finished finished = graph.finish();
                machine.dropVariables();
                graph.meter().shrink();
                return finished;
            }
        }
    }

    private GraphWalk sweep() {
        GraphWalk sweep = graph.sweep();
        Effects effects = graph.effects();
        Consumer<Lazy<?>> visitor = sweep::certain;
        Consumer<Lazy<?>> variables = sweep::live;
        for (Guess guess : guesses) {
            effects.visitUnsettled(guess.effects, visitor);
            guess.before.visitLive(variables);
            guess.condition.visit(visitor);
            if (!isConfirmed(guess)) {
                visitor = sweep::speculative;
                variables = visitor;
            }
        }
        effects.visitUnsettled(effects.mark(), visitor);
        machine.visitLive(variables);
        machine.visitUsed(visitor);
        awaited.ifPresent(visitor);
        return sweep;
    }

    private boolean isConfirmed(Guess guess) {
        return guess.condition.isKnown() && (guess.condition.number() != 0) == guess.outcome;
    }

    private void settleGuesses() {
        for (int i = 0; i < guesses.size(); i++) {
            Guess guess = guesses.get(i);
            if (guess.condition.cells().state() == Lazy.State.UNKNOWN || isConfirmed(guess)) {
                guesses.remove(i--);
            } else if (!guess.condition.cells().isPending()) {
                machine = guess.before;
                graph.effects().revertTo(guess.effects);
                possibleForks.subList(guess.possibleForks, possibleForks.size()).clear();
                operands = guess.operands;
                guesses.subList(i, guesses.size()).clear();
                awaited = Optional.empty();
                atBackEdge = false;
                graph.backlog().startIteration();
            }
        }
        operands = guesses.isEmpty() ? operands.confirmed() : operands;
    }

    /** Runs until a value is missing, a loop is far enough ahead, or the script ends. */
    private void run() {
        awaited = Optional.empty();
        try {
            while (!machine.hasEnded() && !hasStrayed()) {
                if (atBackEdge) {
                    graph.backlog().startIteration();
                }
                Instruction next = machine.next();
                atBackEdge = next instanceof Instruction.Repeat loop
                        && !machine.isInLapply()
                        && (!machine.isInParfor(loop) || graph.backlog().isFull());
                boolean inLoop = machine.isInLoop();
                graph.at(machine.line());
                graph.runs(next, machine.code(), inLoop, machine.loops());
                if (graph.ranges().isPresent()) {
                    graph.ranges()
                            .get()
                            .at(next, inLoop, machine.loops(), next instanceof Instruction.Repeat, operands);
                }
                graph.meter().instruction();
                if (next instanceof Instruction.Branch branch) {
                    take(branch);
                } else {
                    machine.step();
                }
                if (atBackEdge && !graph.backlog().allowsIteration()) {
                    return;
                }
            }
        } catch (Blocked blocked) {
            awaited = Optional.of(blocked.awaited());
        } catch (LarkspurException failure) {
            // Beyond a guess, the instruction just waits. It fails again if the guess turns out right.
            if (guesses.isEmpty() || failure.code() == ErrorCode.CANCELLED) {
                throw machine.located(failure);
            }
        }
    }

    private void take(Instruction.Branch branch) {
        Central condition = machine.condition();
        Fork.Visit visit = machine.nextVisit(branch);
        Boolean given = arms.get(visit);
        boolean outcome = given == null ? decide(branch, condition) : given;
        if (given == null) {
            graph.ranges()
                    .flatMap(ranges -> ranges.leavesOpen(condition))
                    .ifPresent(doubt -> possibleForks.add(new PossibleFork(visit, outcome, machine.line(), doubt)));
        }
        if (branch.role() == Instruction.Role.TESTS_LOOP) {
            graph.sizes().tested(branch.id(), condition.cells(), outcome, machine.line());
        }
        machine.take(branch, outcome);
    }

    private boolean hasStrayed() {
        return !guesses.isEmpty()
                && graph.meter().instructions() - guesses.getFirst().instructions > MAX_INSTRUCTIONS_ON_A_GUESS;
    }

    /** @throws Blocked if the condition is pending and is not worth a guess */
    boolean decide(Instruction.Branch branch, Central condition) {
        Optional<Boolean> predicted = prediction(branch, condition);
        predicted.ifPresent(outcome -> guess(condition, outcome));
        return predicted.orElseGet(() -> graph.need(condition.cells()).get(0, 0) != 0);
    }

    Optional<Boolean> prediction(Instruction.Branch branch, Central condition) {
        boolean decidedByNextTrip = condition.cells().trips() == 1;
        return decidedByNextTrip && speculation == Speculation.ON && guesses.size() < MAX_GUESSES
                ? machine.predict(branch)
                : Optional.empty();
    }

    void guess(Central condition, boolean outcome) {
        long instructions = graph.meter().instructions();
        guesses.add(new Guess(
                condition,
                outcome,
                new Machine(machine),
                graph.effects().mark(),
                instructions,
                possibleForks.size(),
                operands));
        operands = graph.ranges().isPresent() ? operands.onAGuess() : operands;
    }

    @Override
    public void follow(Map<Fork.Visit, Boolean> given) {
        arms = Map.copyOf(given);
    }

    @Override
    public void release() {
        graph.meter().release();
    }

    @Override
    public List<Fork> forks() {
        return possibleForks.stream()
                .filter(one -> one.doubt.isOpen())
                .map(one -> new Fork(one.visit, one.outcome, one.line, one.doubt.isCarried()))
                .toList();
    }

    @Override
    public Operands operands() {
        return operands;
    }

    @Override
    public Map<RowExpr, Integer> liveRows() {
        Footprint footprint = footprint();
        graph.effects().visitUnsettled(graph.effects().mark(), footprint);
        return footprint.rows();
    }

    @Override
    public List<Integer> linesSizedByData() {
        return graph.sizes().lines();
    }

    @Override
    public Optional<SolverLoop> solverLoop() {
        return ConjugateGradient.in(program);
    }

    private long liveCells() {
        Footprint footprint = footprint();
        graph.effects().visitAll(footprint);
        return footprint.cells();
    }

    private Footprint footprint() {
        Footprint footprint = new Footprint();
        guesses.forEach(guess -> guess.before.visitLive(footprint));
        machine.visitLive(footprint);
        awaited.ifPresent(footprint);
        return footprint;
    }
}
