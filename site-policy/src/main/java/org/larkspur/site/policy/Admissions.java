package org.larkspur.site.policy;

import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.gate.Rules;
import org.larkspur.site.store.Snapshot;

/** Remembers the sums that the {@link PartRule} has admitted, by their {@link SumShape}. A fit's later iterations cost a lookup each. */
final class Admissions {
    private static final Findings.Kind<Ruling.Admitted> ADMITTED = new Findings.Kind<>(
            "admitted", own -> (own.left().size() + own.right().size()) / Byte.SIZE);

    private final PolicyChecks checks;
    private final Snapshot snapshot;
    private final Lineage terms;
    private final boolean isProcedure;

    /** @param call names all else that a ruling depends on, such as a procedure's arguments */
    Admissions(
            PolicyChecks checks, Snapshot snapshot, Segments segments, String call, boolean isProcedure, Rules rules) {
        this.isProcedure = isProcedure;
        this.checks = checks;
        this.snapshot = snapshot;
        this.terms = Lineage.of("terms")
                .add(segments.lineage())
                .add(snapshot.version().name())
                .add(call)
                .add(rules.threshold())
                .build();
    }

    Optional<Ruling.Admitted> of(Fragment sum) {
        return findingsOn(sum).known(questionOf(sum));
    }

    void note(Fragment sum, Ruling ruling) {
        if (ruling instanceof Ruling.Admitted admitted) {
            findingsOn(sum).keep(questionOf(sum), admitted);
        }
    }

    private Findings findingsOn(Fragment sum) {
        return checks.findingsOn(snapshot.tables().get(sum.cohort().base()), new Workspace(0));
    }

    private Findings.Question<Ruling.Admitted> questionOf(Fragment sum) {
        return ADMITTED.about(
                Lineage.of("sum").add(terms).add(SumShape.of(sum, isProcedure)).build(), 0);
    }
}
