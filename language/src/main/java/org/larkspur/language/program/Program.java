package org.larkspur.language.program;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.algebra.library.Signature;
import org.larkspur.language.builtin.Resources;
import org.larkspur.language.syntax.Definition;
import org.larkspur.language.syntax.ParsedScript;

/** A compiled script. Its functions follow those of the prelude, and are called by their numbers. */
public record Program(
        List<Routine> functions,
        Routine main,
        int branches,
        ReadNames readNames,
        Optional<Signature> signature,
        boolean isOfTheLibrary,
        Set<String> arguments) {
    private static final Program PRELUDE = compile(Resources.prelude(), List.of(), 0, false);

    public static Program compile(String text) {
        return compile(text, PRELUDE.functions, PRELUDE.branches, true);
    }

    private static Program compile(String text, List<Routine> prelude, int preludeBranches, boolean withLines) {
        ParsedScript script = ParsedScript.of(text);
        Scope scope = new Scope(prelude, preludeBranches, script.definitions());
        List<Routine> functions = new ArrayList<>(prelude);
        for (Definition definition : script.definitions()) {
            functions.add(RoutineCompiler.compile(scope, definition, withLines));
        }
        Definition body = new Definition("the script", List.of(), List.of(), script.statements(), 1);
        Routine main = RoutineCompiler.compile(scope, body, withLines);
        return new Program(
                List.copyOf(functions),
                main,
                scope.branches(),
                scope.readNames(),
                Signature.of(text),
                Procedures.TEXTS.containsValue(text),
                scope.arguments());
    }
}
