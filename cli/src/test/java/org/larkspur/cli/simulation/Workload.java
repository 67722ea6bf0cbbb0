package org.larkspur.cli.simulation;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.language.machine.Script;

/** The scripts, each with a different need of the sites. */
enum Workload {
    /** Not linear in the data, so the sites must keep it, and rebuild it when they have lost it. */
    CARRIED_VECTOR("""
            v = y
            for (i in 1:12) { B = B + t(X) %*% v / nrow(X); v = tanh(v - X %*% B / 50) }
            """),
    /** Shares a table of moments with other jobs, which crosses each link once. */
    CONJUGATE_GRADIENT("""
            r = -(t(X) %*% y); p = -r; rr = sum(r * r)
            for (i in 1:4) {
              q = t(X) %*% (X %*% p) + 0.1 * p
              a = rr / sum(p * q); B = B + a * p; r = r + a * q
              old = rr; rr = sum(r * r); p = -r + rr / old * p
            }
            """),
    DESCENT("""
            for (i in 1:12) { B = B - 0.3 * t(X) %*% (1 / (1 + exp(-X %*% B)) - y) / nrow(X) }
            """);

    private final String script;

    Workload(String loop) {
        script = "X = read('X'); y = read('y'); B = matrix(0, ncol(X), 1)\n" + loop + "write(B, 'B')";
    }

    Submission submission() {
        return new Submission(new AnalystId("ada"), script, new TreeMap<>());
    }

    Matrix pooled(List<Integer> editions) {
        return Script.compile(script)
                .runPooled(Map.of(), dataset -> Editions.pooled(dataset, editions))
                .outputs()
                .getFirst()
                .value();
    }
}
