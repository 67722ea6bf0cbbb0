package org.larkspur.language.value;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Rehearsal;
import org.larkspur.language.Rehearsal.CentralOperator;
import org.larkspur.language.Rehearsal.Origin;

/** What a rehearsal knows beforehand, and what it notes down for {@code explain}. */
public final class Trace {
    private static final int NO_LOOP = -1;

    private static final class Uses {
        final Set<Origin> inputs = new LinkedHashSet<>();
        long count;
    }

    /** More than a plan needs. They are noted by lineage, since a recipe holds its matrices. */
    private static final int MOST_RECIPES = 50_000;

    private final Map<Origin, Uses> operators = new LinkedHashMap<>();
    private final Map<Lineage, Integer> lines = new HashMap<>();
    private final Map<Lineage, Origin> broadcasts = new HashMap<>();
    private final Map<Lineage, Matrix> answers;
    private final Map<Origin, Integer> loopLines = new HashMap<>();
    private final Map<Integer, Long> iterations = new HashMap<>();
    private int outermostLoop = NO_LOOP;
    private int loopLine;
    private long placeholders;
    private boolean guessed;
    private boolean guessedValue;

    /** Rehearsals with different seeds have no placeholder in common. */
    public Trace(int seed, Map<Lineage, Matrix> answers) {
        this.answers = answers;
        placeholders = (long) seed << Integer.SIZE;
    }

    Optional<Matrix> answerTo(Lineage aggregate) {
        return Optional.ofNullable(answers.get(aggregate));
    }

    long nextPlaceholder() {
        return placeholders++;
    }

    void central(String name, long rows, long cols, Lazy<?> result, Lazy<?>... inputs) {
        if (rows * cols == 1 && result.isKnown()) {
            result.origin = null;
            return;
        }
        result.origin = new Origin(result.line, name, rows, cols);
        Uses uses = operators.computeIfAbsent(result.origin, _ -> new Uses());
        uses.count++;
        for (Lazy<?> input : inputs) {
            if (input.origin != null) {
                uses.inputs.add(input.origin);
            }
        }
    }

    void recipe(RowExpr expr, int line, Lazy<?>... inputs) {
        if (lines.size() >= MOST_RECIPES) {
            return;
        }
        lines.putIfAbsent(expr.lineage(), line);
        expr.inputs().forEach(input -> lines.putIfAbsent(input.lineage(), line));
        for (Lazy<?> input : inputs) {
            if (input.origin != null) {
                broadcasts.putIfAbsent(expr.lineage(), input.origin);
            }
        }
    }

    public void tested(int loop, int line, boolean goesOn) {
        if (outermostLoop == NO_LOOP || outermostLoop == loop) {
            outermostLoop = goesOn ? loop : NO_LOOP;
            loopLine = line;
            iterations.merge(line, goesOn ? 1L : 0, Long::sum);
        }
    }

    void aggregate(Origin origin) {
        if (outermostLoop != NO_LOOP) {
            loopLines.putIfAbsent(origin, loopLine);
        }
    }

    public Optional<Rehearsal.Loop> loopAround(Origin aggregate) {
        return Optional.ofNullable(loopLines.get(aggregate))
                .map(line -> new Rehearsal.Loop(line, iterations.get(line)));
    }

    /** From here on, the real run may differ. */
    public void guessBranch() {
        guessed = true;
    }

    /** Likewise, and the value may be one that no run could have. */
    void guess() {
        guessed = true;
        guessedValue = true;
    }

    public boolean hasGuessedValue() {
        return guessedValue;
    }

    public boolean hasGuessed() {
        return guessed;
    }

    public List<CentralOperator> centralOperators() {
        return operators.entrySet().stream()
                .map(entry -> new CentralOperator(
                        entry.getKey(), entry.getValue().count, List.copyOf(entry.getValue().inputs)))
                .toList();
    }

    public Optional<Origin> broadcastBy(RowExpr expr) {
        return Optional.ofNullable(broadcasts.get(expr.lineage()));
    }

    public int lineOf(RowExpr expr) {
        return lines.getOrDefault(expr.lineage(), LarkspurException.NO_LINE);
    }
}
