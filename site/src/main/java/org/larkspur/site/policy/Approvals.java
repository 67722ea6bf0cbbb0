package org.larkspur.site.policy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.approval.Approval;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.disk.JsonFile;

/** The scripts that a policy admits: all, or those whose approvals it names. */
public final class Approvals {
    static final Approvals EVERYTHING = new Approvals(true, Map.of());
    static final Approvals NOTHING = new Approvals(false, Map.of());

    private final boolean everything;
    private final Map<Lineage, List<ApprovedShapes>> bySubject;

    private Approvals(boolean everything, Map<Lineage, List<ApprovedShapes>> bySubject) {
        this.everything = everything;
        this.bySubject = bySubject;
    }

    static Approvals in(List<Path> files) throws IOException {
        Map<Lineage, List<ApprovedShapes>> bySubject = new HashMap<>();
        for (Path file : files) {
            Approval approval = JsonFile.read(file, Approval.class);
            bySubject
                    .computeIfAbsent(approval.subject().lineage(), _ -> new ArrayList<>())
                    .add(new ApprovedShapes(approval));
        }
        return new Approvals(false, bySubject);
    }

    public boolean admitEverything() {
        return everything;
    }

    /** @param subject the lineage of a script with its arguments */
    public boolean admit(Lineage subject) {
        return everything || bySubject.containsKey(subject);
    }

    /**
     * @param subject empty if the coordinator has named no script, in which case no approval covers the fragment
     * @param mustBeOpen steps of the fragment whose broadcast values an approval must leave open
     * @return nothing if the fragment may run
     */
    public Optional<Verdict> objectionTo(Optional<Lineage> subject, Fragment fragment, Set<RowExpr> mustBeOpen) {
        if (everything) {
            return Optional.empty();
        }
        // Every approval of the script sees the fragment, since each must remember the values that it keeps.
        ApprovedShapes.Fit best = subject.map(bySubject::get).orElse(List.of()).stream()
                .map(shapes -> shapes.fit(fragment, mustBeOpen))
                .max(Comparator.naturalOrder())
                .orElse(ApprovedShapes.Fit.NONE);
        return switch (best) {
            case APPROVED -> Optional.empty();
            case UNKNOWN -> Optional.of(new Verdict.Forgotten());
            case NONE -> Optional.of(new Verdict.Refused(Refusal.NOT_ADMITTED));
        };
    }
}
