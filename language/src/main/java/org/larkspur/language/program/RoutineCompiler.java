package org.larkspur.language.program;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.builtin.Builtin;
import org.larkspur.language.builtin.LevelCodes;
import org.larkspur.language.builtin.Library;
import org.larkspur.language.builtin.LoopRanges;
import org.larkspur.language.builtin.Unimplemented;
import org.larkspur.language.syntax.Definition;
import org.larkspur.language.syntax.Expr;
import org.larkspur.language.syntax.Statement;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Value;

/** Compiles one function, or the main body. */
final class RoutineCompiler {
    private static final String LAPPLY = "lapply";

    private final Scope scope;
    private final RoutineBuilder builder = new RoutineBuilder();
    private Optional<Instruction.Loop> innermostWhile = Optional.empty();
    private Set<String> testedByWhile = Set.of();
    private int loopDepth;
    private boolean inParfor;

    private RoutineCompiler(Scope scope) {
        this.scope = scope;
    }

    static Routine compile(Scope scope, Definition definition, boolean withLines) {
        RoutineCompiler compiler = new RoutineCompiler(scope);
        compiler.parameters(definition);
        compiler.block(definition.body());
        compiler.builder.emit(new Instruction.Return(), definition.line());
        return compiler.builder.finish(definition, withLines);
    }

    private void parameters(Definition definition) {
        int line = definition.line();
        List<Definition.Parameter> parameters = definition.parameters();
        for (int slot = 0; slot < parameters.size(); slot++) {
            if (builder.slotToAssign(parameters.get(slot).name(), line) != slot) {
                throw Errors.script("two parameters have the same name", "Rename one of them.")
                        .at(line);
            }
        }
        for (Definition.Parameter parameter : parameters) {
            parameter.fallback().ifPresent(fallback -> {
                int skip = builder.reserve(line);
                assign(parameter.name(), fallback);
                builder.fill(skip, new Instruction.SkipIfGiven(builder.slot(parameter.name(), line), builder.here()));
            });
        }
    }

    private void block(List<Statement> statements) {
        for (Statement statement : statements) {
            switch (statement) {
                case Statement.Assignment(List<String> targets, Expr value)
                when targets.size() == 1 -> assign(targets.getFirst(), value);
                case Statement.Assignment(List<String> targets, Expr call) -> {
                    call((Expr.Application) call, targets.size());
                    targets.reversed().forEach(target -> store(target, ReadNames.ANYTHING, call.line()));
                }
                case Statement.If choice -> choice(choice);
                case Statement.While loop -> whileLoop(loop);
                case Statement.For loop -> forLoop(loop);
            }
        }
    }

    private void assign(String variable, Expr value) {
        expression(value);
        store(variable, value, value.line());
    }

    private void store(String variable, Expr value, int line) {
        scope.readNames().assign(variable, value);
        builder.emit(new Instruction.Store(builder.slotToAssign(variable, line)), line);
    }

    private void choice(Statement.If choice) {
        choice(choice, BranchRoles.of(choice, testedByWhile), innermostWhile);
    }

    private void choice(Statement.If choice, Instruction.Role role, Optional<Instruction.Loop> loop) {
        int line = choice.condition().line();
        expression(choice.condition());
        int branch = builder.reserve(line);
        block(choice.then());
        int skip = builder.reserve(line);
        block(choice.otherwise());
        builder.fill(skip, new Instruction.Jump(builder.here()));
        builder.fill(branch, new Instruction.Branch(scope.newBranch(), skip + 1, builder.here(), role, loop));
    }

    private void whileLoop(Statement.While loop) {
        Optional<Instruction.Loop> outer = innermostWhile;
        Set<String> testedByOuter = testedByWhile;
        Instruction.Loop self =
                new Instruction.Loop(scope.newBranch(), loopDepth > 0, BranchRoles.backtracks(loop.body()));
        innermostWhile = Optional.of(self);
        testedByWhile = BranchRoles.variablesIn(loop.condition());
        loop(self, loop.condition(), () -> block(loop.body()));
        innermostWhile = outer;
        testedByWhile = testedByOuter;
    }

    /** Counts from 0 in hidden variables, so that the body cannot change the range and steps do not add up errors. */
    private void forLoop(Statement.For loop) {
        int line = loop.from().line();
        Function<String, Expr.Variable> hidden = role -> new Expr.Variable(role + " of loop " + loopDepth, line);
        Expr.Variable from = hidden.apply("start");
        Expr.Variable to = hidden.apply("end");
        Expr.Variable step = hidden.apply("step");
        Expr.Variable length = hidden.apply("length");
        Expr.Variable done = hidden.apply("count");
        assign(from.name(), loop.from());
        assign(to.name(), loop.to());
        if (loop.step().isEmpty()) {
            assign(from.name(), Expr.Application.of(LoopRanges.BOUND, line, from));
            assign(to.name(), Expr.Application.of(LoopRanges.BOUND, line, to));
        }
        assign(step.name(), loop.step().orElse(Expr.Application.of(LoopRanges.STEP, line, from, to)));
        assign(length.name(), Expr.Application.of(LoopRanges.LENGTH, line, from, to, step));
        assign(done.name(), new Expr.Literal(0L, line));
        Instruction.Loop self = new Instruction.Loop(scope.newBranch(), loopDepth > 0, false);
        loop(self, Expr.Application.of("<", line, done, length), () -> {
            assign(loop.variable(), Expr.Application.of("+", line, from, Expr.Application.of("*", line, done, step)));
            assign(done.name(), Expr.Application.of("+", line, done, new Expr.Literal(1L, line)));
            boolean outer = inParfor;
            inParfor |= loop.parallel();
            BranchRoles.guardOf(loop)
                    .ifPresentOrElse(
                            guard -> choice(guard, Instruction.Role.ENDS_LOOP_IF_FALSE, Optional.of(self)),
                            () -> block(loop.body()));
            inParfor = outer;
        });
    }

    private void loop(Instruction.Loop self, Expr condition, Runnable body) {
        int top = builder.here();
        loopDepth++;
        expression(condition);
        int branch = builder.reserve(condition.line());
        body.run();
        loopDepth--;
        builder.emit(new Instruction.Repeat(top, inParfor), condition.line());
        int end = builder.here();
        builder.fill(
                branch, new Instruction.Branch(self.id(), end, end, Instruction.Role.TESTS_LOOP, Optional.of(self)));
    }

    private void expression(Expr expr) {
        switch (expr) {
            case Expr.Literal(Object value, int line) ->
                builder.emit(new Instruction.Push(constant(value, line)), line);
            case Expr.Variable(String name, int line) ->
                builder.emit(new Instruction.Load(builder.slot(name, line)), line);
            case Expr.Argument(String name, int line) -> builder.emit(scope.argument(name, false), line);
            case Expr.Application call when call.function().equals("ifdef") -> ifDefined(call);
            case Expr.Application call -> call(call, 1);
        }
    }

    private static Value constant(Object literal, int line) {
        try {
            return Value.of(literal, Lazy.Given.IN_THE_SCRIPT);
        } catch (LarkspurException failure) {
            throw failure.at(line);
        }
    }

    private void ifDefined(Expr.Application call) {
        if (call.operands().size() != 2 || !(call.operand(0) instanceof Expr.Argument argument)) {
            throw Errors.script("ifdef takes an argument and a default", "Write ifdef($name, default).")
                    .at(call.line());
        }
        expression(call.operand(1));
        builder.emit(scope.argument(argument.name(), true), call.line());
    }

    private void call(Expr.Application written, int wanted) {
        boolean forEach =
                written.function().equals(LAPPLY) && scope.find(LAPPLY).isEmpty();
        Expr.Application call = forEach ? callOfLapply(written, wanted) : written;
        for (Expr.Operand operand : call.operands()) {
            expression(operand.value());
        }
        Optional<Scope.Callee> callee = scope.find(call.function());
        builder.emit(
                callee.isPresent() ? invoke(call, callee.get(), wanted, forEach) : apply(call, wanted), call.line());
    }

    /** {@code lapply(X, "f", a)} has the operands of {@code f(X, a)}. */
    private Expr.Application callOfLapply(Expr.Application lapply, int wanted) {
        if (wanted != 1
                || lapply.operands().size() < 2
                || !(lapply.operand(1) instanceof Expr.Literal(String function, int _))
                || scope.find(function).isEmpty()) {
            throw Errors.script(
                            "lapply takes a list and the name of one of the script's functions, and gives a list",
                            "Write results = lapply(items, \"f\").")
                    .at(lapply.line());
        }
        List<Expr.Operand> operands = new ArrayList<>(lapply.operands());
        operands.remove(1);
        return new Expr.Application(function, List.copyOf(operands), lapply.line(), lapply.height());
    }

    private Instruction invoke(Expr.Application call, Scope.Callee callee, int wanted, boolean forEach) {
        Definition definition = scope.definition(callee.routine());
        requireResults(call, definition.results().size(), wanted);
        List<String> names =
                definition.parameters().stream().map(Definition.Parameter::name).toList();
        Predicate<String> optional = name ->
                definition.parameters().get(names.indexOf(name)).fallback().isPresent();
        int[] positions = Binding.of(call, names, names.size(), optional, Builtin.Further.NONE)
                .positions();
        for (int i = 0; i < positions.length; i++) {
            scope.readNames().assign(names.get(positions[i]), call.operand(i));
            String forScalars = scope.definition(callee.forScalars())
                    .parameters()
                    .get(positions[i])
                    .name();
            scope.readNames().assign(forScalars, call.operand(i));
        }
        return new Instruction.Invoke(
                callee.routine(), callee.forScalars(), positions, wanted, loopDepth > 0, inParfor, forEach);
    }

    private Instruction apply(Expr.Application call, int wanted) {
        Builtin builtin = Library.STANDARD
                .find(addsZero(call) ? LevelCodes.AS_NUMBERS : call.function())
                .orElseThrow(() -> scope.unknown(call));
        if (builtin.results() != Unimplemented.ANY_RESULTS) {
            requireResults(call, builtin.results(), wanted);
        }
        Binding binding = Binding.of(
                call, builtin.parameters(), builtin.byPosition(), builtin.optional()::contains, builtin.further());
        for (int i = 0; i < binding.positions().length; i++) {
            if (builtin.name().equals("read") && binding.positions()[i] == 0) {
                scope.readNames().read(call.operand(i));
            }
        }
        return new Instruction.Apply(
                testsForANumber(call) ? LevelCodes.withAWrittenNumber(builtin) : builtin,
                binding.positions(),
                binding.furtherNames(),
                wanted);
    }

    private static boolean testsForANumber(Expr.Application call) {
        return call.function().matches("[=!]=")
                && IntStream.of(0, 1).anyMatch(side -> call.operand(side) instanceof Expr.Literal(Number _, int _));
    }

    /** A variable that happens to be zero, as at the start of a running total, does not count. */
    private static boolean addsZero(Expr.Application call) {
        return call.function().equals("+")
                && call.operand(1) instanceof Expr.Literal(Number number, int _)
                && number.doubleValue() == 0;
    }

    private static void requireResults(Expr.Application call, int given, int wanted) {
        if (wanted > given) {
            throw Errors.script(
                            "%s gives %d values, where %d are needed".formatted(call.function(), given, wanted),
                            "Assign as many variables as it returns.")
                    .at(call.line());
        }
    }
}
