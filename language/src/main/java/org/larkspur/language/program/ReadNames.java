package org.larkspur.language.program;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.syntax.Expr;

/** Follows what {@code read} is given back to literals and arguments, whatever the order of the statements. */
public final class ReadNames {
    /** A value that cannot be followed, such as a function's result. */
    static final Expr ANYTHING = Expr.Application.of("", LarkspurException.NO_LINE);

    private final Map<String, List<Expr>> assigned = new HashMap<>();
    private final List<Expr> read = new ArrayList<>();

    ReadNames() {}

    /** Variables of one name are taken together, across functions. */
    void assign(String variable, Expr value) {
        assigned.computeIfAbsent(variable, _ -> new ArrayList<>()).add(value);
    }

    void read(Expr name) {
        read.add(name);
    }

    /** @param someAreComputed whether the script may read other names besides, which only running it can tell */
    public record Found(Set<String> names, boolean someAreComputed) {}

    public Found given(Map<String, Object> args) {
        boolean computed = false;
        Set<String> names = new HashSet<>();
        Set<String> followed = new HashSet<>();
        Deque<Expr> open = new ArrayDeque<>(read);
        while (!open.isEmpty()) {
            switch (open.pop()) {
                case Expr.Literal literal -> names.add(literal.value().toString());
                case Expr.Argument argument ->
                    names.add(args.getOrDefault(argument.name(), "").toString());
                case Expr.Variable variable -> {
                    if (followed.add(variable.name())) {
                        open.addAll(assigned.getOrDefault(variable.name(), List.of()));
                    }
                }
                case Expr.Application call
                when call.function().equals("ifdef") && call.operand(0) instanceof Expr.Argument argument ->
                    open.push(call.operand(args.containsKey(argument.name()) ? 0 : 1));
                case Expr.Application _ -> computed = true;
            }
        }
        return new Found(names, computed);
    }
}
