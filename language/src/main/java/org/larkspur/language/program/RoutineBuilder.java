package org.larkspur.language.program;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.syntax.Definition;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;

/** The instructions and variables of a routine, while it is being compiled. */
final class RoutineBuilder {
    private static final int MAX_VARIABLES = 4000;
    private static final Map<String, Double> CONSTANTS =
            Map.of("pi", Math.PI, "Inf", Double.POSITIVE_INFINITY, "NaN", Double.NaN);

    private final List<Instruction> code = new ArrayList<>();
    private final List<Integer> lines = new ArrayList<>();
    private final Map<String, Integer> slots = new LinkedHashMap<>();
    private final BitSet assigned = new BitSet();

    /** The position of the next instruction. */
    int here() {
        return code.size();
    }

    void emit(Instruction instruction, int line) {
        code.add(instruction);
        lines.add(line);
    }

    /** Leaves room for a jump whose target is not known yet. */
    int reserve(int line) {
        emit(null, line);
        return here() - 1;
    }

    void fill(int reserved, Instruction instruction) {
        code.set(reserved, instruction);
    }

    int slotToAssign(String variable, int line) {
        int slot = slot(variable, line);
        assigned.set(slot);
        return slot;
    }

    int slot(String variable, int line) {
        if (slots.size() == MAX_VARIABLES && !slots.containsKey(variable)) {
            throw Errors.limit("there are more than " + MAX_VARIABLES + " variables", "Keep values in matrices.")
                    .at(line);
        }
        return slots.computeIfAbsent(variable, _ -> slots.size());
    }

    Routine finish(Definition definition, boolean withLines) {
        int[] results = definition.results().stream()
                .mapToInt(result -> slot(result.name(), definition.line()))
                .toArray();
        List<String> variables = List.copyOf(slots.keySet());
        for (int at = 0; at < code.size(); at++) {
            if (code.get(at) instanceof Instruction.Load(int slot) && !assigned.get(slot)) {
                code.set(at, constant(variables.get(slot), lines.get(at)));
            }
        }
        Instruction[] instructions = code.toArray(Instruction[]::new);
        int[] places = lines.stream()
                .mapToInt(line -> withLines ? line : LarkspurException.NO_LINE)
                .toArray();
        return new Routine(
                definition,
                instructions,
                places,
                variables,
                results,
                Liveness.of(instructions, results),
                CertainUses.of(instructions));
    }

    private static Instruction constant(String name, int line) {
        if (!CONSTANTS.containsKey(name)) {
            throw Errors.script(
                            "there is no variable named '" + name + "'",
                            "Check the spelling. A function sees only its own parameters and variables.")
                    .at(line);
        }
        return new Instruction.Push(Central.number(CONSTANTS.get(name)));
    }
}
