package org.larkspur.language.value;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Rehearsal;

/** What a rehearsal notes down for {@code explain}. */
public final class Trace {
    private final Map<Rehearsal.CentralOperator, long[]> counts = new LinkedHashMap<>();
    private final Map<RowExpr, Integer> lines = new HashMap<>();
    private boolean guessed;

    void central(int line, String name, long rows, long cols) {
        counts.computeIfAbsent(new Rehearsal.CentralOperator(line, name, rows, cols, 0), _ -> new long[1])[0]++;
    }

    void recipe(RowExpr expr, int line) {
        lines.putIfAbsent(expr, line);
        expr.inputs().forEach(input -> lines.putIfAbsent(input, line));
    }

    /** From here on, the real run may differ. */
    public void guess() {
        guessed = true;
    }

    public boolean hasGuessed() {
        return guessed;
    }

    public List<Rehearsal.CentralOperator> centralOperators() {
        List<Rehearsal.CentralOperator> operators = new ArrayList<>();
        counts.forEach((seen, count) -> operators.add(
                new Rehearsal.CentralOperator(seen.line(), seen.name(), seen.rows(), seen.cols(), count[0])));
        return operators;
    }

    public int lineOf(RowExpr expr) {
        return lines.getOrDefault(expr, LarkspurException.NO_LINE);
    }
}
