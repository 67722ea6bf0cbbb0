package org.larkspur.language.program;

import java.util.BitSet;
import java.util.List;
import org.larkspur.language.syntax.Definition;

/**
 * A function, or the script's main body. Its first variables are its parameters.
 *
 * @param lines of each instruction; {@link LarkspurException#NO_LINE} in the prelude
 * @param live for each instruction, the variables that may be read from there on before they are assigned
 * @param used likewise those that are sure to reach an output or a condition
 */
public record Routine(
        Definition definition,
        Instruction[] code,
        int[] lines,
        List<String> variables,
        int[] resultSlots,
        BitSet[] live,
        BitSet[] used) {}
