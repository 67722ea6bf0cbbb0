package org.larkspur.language.machine;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Demand;
import org.larkspur.language.Progress;
import org.larkspur.language.Rehearsal;
import org.larkspur.language.Rehearsal.CentralOperator;
import org.larkspur.language.Rehearsal.Origin;
import org.larkspur.language.Scenario;
import org.larkspur.language.Speculation;
import org.larkspur.language.builtin.LevelCodes;
import org.larkspur.language.program.Instruction;
import org.larkspur.language.program.Program;
import org.larkspur.language.value.Blocked;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Datasets;
import org.larkspur.language.value.Effects;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Limits;
import org.larkspur.language.value.Trace;

/** A {@link Rehearsal}: the same machine, with a rule for each branch whose condition it will never know. */
final class RehearsedRun extends Run implements Rehearsal {
    private static final int MAX_INSTRUCTIONS_IN_OTHER_ARM = 1000;

    private final Scenario scenario;
    private final Trace trace;

    /** For each loop, how often it has been kept going by a guess since it was entered. */
    private final int[] stays;

    private final BitSet armsChecked = new BitSet();
    private boolean endedEarly;
    private boolean hasEnded;

    RehearsedRun(
            Program program,
            Map<String, Object> args,
            Catalog catalog,
            Speculation speculation,
            Scenario scenario,
            Map<Lineage, Matrix> answers,
            Limits limits) {
        Trace notes = new Trace(scenario.seed(), answers);
        super(
                program,
                args,
                new Datasets.Federated(catalog),
                scenario.rounding(),
                speculation,
                limits,
                Optional.of(notes));
        this.scenario = scenario;
        trace = notes;
        stays = new int[program.branches()];
    }

    /** A job may rehearse several times, and keeps only what it learnt. */
    @Override
    public Progress advance() {
        Progress progress = advanceUnlessAstray();
        if (progress instanceof Progress.Finished) {
            hasEnded = true;
            graph.meter().release();
        }
        return progress;
    }

    @Override
    public boolean isCertain() {
        return hasEnded && !endedEarly && !trace.hasGuessed();
    }

    static void supplyZeros(Demand demand) {
        demand.supply(
                Matrix.filled(demand.fragment().resultRows(), demand.fragment().resultCols(), 0));
    }

    /** See {@link Script#certainRounds}. */
    int countCertainRounds(Predicate<Demand> counts, int enough) {
        int rounds = 0;
        try {
            while (rounds < enough
                    && advance() instanceof Progress.Waiting(List<Demand> demands)
                    && !trace.hasGuessed()) {
                rounds += demands.stream().anyMatch(counts) ? 1 : 0;
                demands.forEach(RehearsedRun::supplyZeros);
            }
            return rounds;
        } finally {
            graph.meter().release();
        }
    }

    /**
     * Once it has guessed, a failure may be the guess's fault. Only a release of rows is refused on any path, and so is
     * arithmetic on text, unless a guessed index may have picked the column.
     */
    private Progress advanceUnlessAstray() {
        try {
            return super.advance();
        } catch (LarkspurException failure) {
            boolean doubtful = (LevelCodes.isRefusal(failure) ? trace.hasGuessedValue() : trace.hasGuessed())
                    || graph.meter().isSpent();
            if (!doubtful || failure.code() == ErrorCode.ROW_DATA_RELEASE || failure.code() == ErrorCode.CANCELLED) {
                throw failure;
            }
            endedEarly = true;
            return new Progress.Finished(List.of(), List.of());
        }
    }

    /** It runs ahead just where the real run would, so that it counts the same round trips. */
    @Override
    boolean decide(Instruction.Branch branch, Central condition) {
        boolean expected = expected(branch);
        boolean outcome;
        if (condition.cells().state() == Lazy.State.UNKNOWN) {
            outcome = assume(branch, expected);
        } else if (prediction(branch, condition).equals(Optional.of(expected))) {
            outcome = assume(branch, expected);
            guess(condition, outcome);
        } else {
            outcome = graph.need(condition.cells()).get(0, 0) != 0;
        }
        if (branch.role() == Instruction.Role.TESTS_LOOP) {
            trace.tested(branch.id(), machine.line(), outcome);
            stays[branch.id()] = outcome ? stays[branch.id()] : 0;
        }
        return outcome;
    }

    private boolean expected(Instruction.Branch branch) {
        return switch (branch.role()) {
            case TESTS_LOOP, ENDS_LOOP_IF_FALSE -> mayStay(branch.loop().orElseThrow());
            case ENDS_LOOP_IF_TRUE -> !mayStay(branch.loop().orElseThrow());
            case STOPS_IF_TRUE -> false;
            case STOPS_IF_FALSE -> true;
            case CHOOSES -> scenario.takesFirstArm().test(branch.id());
        };
    }

    private boolean mayStay(Instruction.Loop loop) {
        boolean inner = loop.nested() || machine.isCalledFromLoop();
        int innerTurns = loop.backtracks() ? scenario.backtracks() : scenario.innerIterations();
        return stays[loop.id()] < (inner ? innerTurns : scenario.outerIterations());
    }

    private boolean assume(Instruction.Branch branch, boolean outcome) {
        trace.guessBranch();
        if (branch.role() != Instruction.Role.TESTS_LOOP && !armsChecked.get(branch.id())) {
            checkArm(branch, !outcome);
            armsChecked.set(branch.id());
        }
        switch (branch.role()) {
            case TESTS_LOOP, ENDS_LOOP_IF_TRUE, ENDS_LOOP_IF_FALSE ->
                stays[branch.loop().orElseThrow().id()]++;
            case STOPS_IF_TRUE, STOPS_IF_FALSE, CHOOSES -> {}
        }
        return outcome;
    }

    /** Walks a copy of the machine through the arm that is not taken, as far as it easily can, to find a release. */
    private void checkArm(Instruction.Branch branch, boolean outcome) {
        Machine copy = new Machine(machine);
        Effects.Mark before = graph.effects().mark();
        copy.take(branch, outcome);
        try {
            for (int step = 0; step < MAX_INSTRUCTIONS_IN_OTHER_ARM; step++) {
                if (copy.depth() == machine.depth() && copy.position() == branch.end()) {
                    return;
                }
                graph.at(copy.line());
                if (copy.next() instanceof Instruction.Branch inner) {
                    Central condition = copy.condition();
                    copy.take(inner, !condition.isKnown() || condition.number() != 0);
                } else {
                    copy.step();
                }
            }
        } catch (Blocked _) {
            // What lies beyond is left to the real run.
        } catch (LarkspurException failure) {
            if (failure.code() == ErrorCode.ROW_DATA_RELEASE) {
                throw failure.at(copy.line());
            }
        } finally {
            graph.effects().revertTo(before);
        }
    }

    @Override
    public List<CentralOperator> centralOperators() {
        return trace.centralOperators();
    }

    @Override
    public Optional<Origin> broadcastBy(RowExpr expr) {
        return trace.broadcastBy(expr);
    }

    @Override
    public int lineOf(RowExpr expr) {
        return trace.lineOf(expr);
    }

    @Override
    public Optional<Loop> loopAround(Origin aggregate) {
        return trace.loopAround(aggregate);
    }

    @Override
    public boolean endedEarly() {
        return endedEarly;
    }
}
