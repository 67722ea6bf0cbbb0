package org.larkspur.language.builtin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.larkspur.language.value.Value;

/** The table of built-ins. */
public final class Library {
    public static final Library STANDARD = new Library();

    private final Map<String, Builtin> builtins = new HashMap<>();

    private Library() {
        Arithmetic.defineIn(this);
        Statistics.defineIn(this);
        Constructors.defineIn(this);
        Rearranging.defineIn(this);
        Ordering.defineIn(this);
        LinearAlgebra.defineIn(this);
        Distributions.defineIn(this);
        Conversions.defineIn(this);
        InputOutput.defineIn(this);
        Naming.defineIn(this);
        LevelSets.defineIn(this);
        Resampling.defineIn(this);
        RowLocations.defineIn(this);
        JoinedFit.defineIn(this);
        CertifiedBins.defineIn(this);
        Probes.defineIn(this);
        KeyedNumbers.defineIn(this);
        LoopRanges.defineIn(this);
        Unimplemented.defineIn(this);
    }

    public Optional<Builtin> find(String name) {
        return Optional.ofNullable(builtins.get(name));
    }

    public Set<String> names() {
        return Collections.unmodifiableSet(builtins.keySet());
    }

    /**
     * @param names with spaces between them
     * @param signature the parameters' names; {@code ?} marks an optional one, those after {@code *} must be named,
     *     {@code ...} admits any more without names, and {@code name=...} with them too
     */
    void define(String names, String signature, Function<Call, Value> body) {
        Stream.of(names.split(" ")).forEach(name -> define(name, signature, 1, body));
    }

    void defineEffect(String name, String signature, Consumer<Call> body) {
        define(name, signature, 0, call -> {
            body.accept(call);
            return null;
        });
    }

    void define(String name, String signature, int results, Function<Call, Value> body) {
        List<String> parameters = new ArrayList<>();
        Set<String> optional = new HashSet<>();
        int byPosition = Integer.MAX_VALUE;
        Builtin.Further further = Builtin.Further.NONE;
        for (String word : signature.split(", ", -1)) {
            switch (word) {
                case "" -> {}
                case "*" -> byPosition = parameters.size();
                case "..." -> further = Builtin.Further.UNNAMED;
                case "name=..." -> further = Builtin.Further.NAMED_OR_NOT;
                default -> parameters.add(word.replace("?", ""));
            }
            if (word.endsWith("?")) {
                optional.add(parameters.getLast());
            }
        }
        Builtin builtin = new Builtin(
                name,
                List.copyOf(parameters),
                Set.copyOf(optional),
                Math.min(byPosition, parameters.size()),
                further,
                results,
                body);
        if (builtins.put(name, builtin) != null) {
            throw new IllegalStateException(name + " is defined twice");
        }
    }
}
