package org.larkspur.algebra.library;

import static org.larkspur.algebra.library.FormulaParser.mistake;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.larkspur.algebra.LarkspurException;

/**
 * What a procedure declares in its lines that begin with {@code #@}.
 *
 * @param curves whether it puts rows through functions such as exp, besides adding and multiplying them
 * @param comparisons whether it tests rows, and selects them further than its arguments do
 * @param blursBands whether it blurs every count by the bands of a score. A site believes that only of its own library
 */
public record Signature(List<Parameter> parameters, boolean curves, boolean comparisons, boolean blursBands) {
    /** The argument that names the main dataset. */
    public static final String DATA = "data";

    static final String MARK = "#@ ";

    /** An approved procedure may have this line. It changes nothing, since the sites judge every pair. */
    private static final String GUARDS_PAIRS = "guards pairs";

    private static final String BLURS_BANDS = "blurs bands";

    /** Ends the name of an argument that follows from another, as {@code label_gaps} does from {@code label}. */
    private static final String GAPS = "_gaps";

    /**
     * Empty unless the script has the line {@code #@ data: dataset}.
     *
     * @throws LarkspurException if it has, and another such line declares nothing
     */
    public static Optional<Signature> of(String script) {
        List<String> lines = script.lines()
                .filter(line -> line.startsWith(MARK))
                .map(line ->
                        line.substring(MARK.length()).replaceFirst("#.*", "").strip())
                .toList();
        if (!lines.contains(DATA + ": dataset")) {
            return Optional.empty();
        }
        List<Parameter> parameters = new ArrayList<>();
        List<String> uses = new ArrayList<>();
        for (String line : lines) {
            if (line.matches("uses( curves| comparisons){1,2}")) {
                uses.addAll(Parameter.wordsOf(line));
            } else if (!line.startsWith("include ") && !line.equals(GUARDS_PAIRS) && !line.equals(BLURS_BANDS)) {
                parameters.add(Parameter.declaredBy(line));
            }
        }
        return Optional.of(new Signature(
                List.copyOf(parameters),
                uses.contains("curves"),
                uses.contains("comparisons"),
                lines.contains(BLURS_BANDS)));
    }

    /**
     * The arguments that are given or that follow from those, in the order of their declarations.
     *
     * @throws LarkspurException if one is missing, undeclared or of another type
     */
    public SequencedMap<Parameter, Object> match(Map<String, Object> args) {
        List<String> names = parameters.stream().map(Parameter::name).toList();
        for (String name : args.keySet()) {
            if (!names.contains(name)) {
                throw mistake("the script takes no argument '" + name + "', but only " + String.join(", ", names));
            }
        }
        SequencedMap<Parameter, Object> given = new LinkedHashMap<>();
        for (Parameter parameter : parameters) {
            Object value = Optional.ofNullable(args.get(parameter.name()))
                    .or(() -> implied(parameter, given))
                    .orElse(null);
            if (value != null) {
                given.put(parameter, blaming(parameter, () -> {
                    parameter.check(value);
                    return value;
                }));
            } else if (!parameter.optional()) {
                throw mistake("the argument '" + parameter.name() + "' is not given");
            }
        }
        return given;
    }

    private static Optional<String> implied(Parameter gaps, Map<Parameter, Object> earlier) {
        return earlier.keySet().stream()
                .filter(label -> label.type() == Parameter.Type.COLUMN
                        && gaps.type() == Parameter.Type.COLUMNS
                        && gaps.name().equals(label.name() + GAPS))
                .findFirst()
                .flatMap(label ->
                        Gaps.testedBy(label.formulas(earlier.get(label)).getFirst()));
    }

    /** Names the argument in whatever goes wrong. */
    public static <T> T blaming(Parameter parameter, Supplier<T> reading) {
        try {
            return reading.get();
        } catch (LarkspurException e) {
            throw e.refusal().isPresent()
                    ? e
                    : new LarkspurException(
                            e.code(), "the argument '" + parameter.name() + "': " + e.getMessage(), e.hint());
        }
    }
}
