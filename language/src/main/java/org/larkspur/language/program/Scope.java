package org.larkspur.language.program;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.builtin.Library;
import org.larkspur.language.syntax.Definition;
import org.larkspur.language.syntax.Expr;
import org.larkspur.language.value.Errors;

/** The functions that a script can call: its own first, then the prelude's, then those written in Java. */
final class Scope {
    private final List<Definition> definitions = new ArrayList<>();
    private final Map<String, Integer> own = new HashMap<>();
    private final Map<String, Integer> inherited = new HashMap<>();
    private final ReadNames readNames = new ReadNames();
    private final Set<String> arguments = new HashSet<>();
    private int branches;

    /** A function, and its form for scalars, by their numbers. */
    record Callee(int routine, int forScalars) {}

    Scope(List<Routine> prelude, int preludeBranches, List<Definition> script) {
        branches = preludeBranches;
        for (Routine routine : prelude) {
            inherited.put(routine.definition().name(), definitions.size());
            definitions.add(routine.definition());
        }
        for (Definition definition : script) {
            if (own.put(definition.name(), definitions.size()) != null) {
                throw Errors.script("'" + definition.name() + "' is defined twice", "Rename one of them.")
                        .at(definition.line());
            }
            definitions.add(definition);
        }
    }

    /** SystemDS's own scripts define {@code f} as {@code m_f} for matrices, and as {@code s_f} for scalars. */
    Optional<Callee> find(String name) {
        Integer plain = own.get(name);
        Integer forMatrices = own.get("m_" + name);
        Integer forScalars = own.get("s_" + name);
        if (plain == null && forMatrices != null && forScalars != null && haveOneForm(forMatrices, forScalars)) {
            return Optional.of(new Callee(forMatrices, forScalars));
        }
        return Stream.of(plain, forMatrices, forScalars, inherited.get(name))
                .filter(Objects::nonNull)
                .findFirst()
                .map(routine -> new Callee(routine, routine));
    }

    private boolean haveOneForm(int one, int other) {
        return definition(one).parameters().size()
                        == definition(other).parameters().size()
                && definition(one).results().size()
                        == definition(other).results().size();
    }

    Definition definition(int routine) {
        return definitions.get(routine);
    }

    LarkspurException unknown(Expr.Application call) {
        String hint = Stream.of(own.keySet(), inherited.keySet(), Library.STANDARD.names())
                .flatMap(Set::stream)
                .filter(name -> name.equalsIgnoreCase(call.function()) || name.equalsIgnoreCase(call.function() + "s"))
                .sorted()
                .findFirst()
                .map(name -> "Did you mean " + name + "?")
                .orElse("Check the spelling; docs/language.md lists what is built in.");
        return Errors.script("there is no function named '" + call.function() + "'", hint)
                .at(call.line());
    }

    int newBranch() {
        return branches++;
    }

    int branches() {
        return branches;
    }

    Instruction argument(String name, boolean hasFallback) {
        arguments.add(name);
        return new Instruction.Argument(name, hasFallback);
    }

    /** Each {@code $name} that has been compiled. */
    Set<String> arguments() {
        return Set.copyOf(arguments);
    }

    ReadNames readNames() {
        return readNames;
    }
}
