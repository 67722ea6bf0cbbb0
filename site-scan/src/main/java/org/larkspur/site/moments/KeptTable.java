package org.larkspur.site.moments;

import java.util.Optional;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.AuditedTable;
import org.larkspur.gate.Verdict;

/**
 * What a site keeps of a table of moments.
 *
 * @param verdict what may leave, the same object for every job that asks
 * @param whole the table with nothing withheld, which never leaves; empty if the fragment was refused
 */
record KeptTable(Verdict verdict, Optional<AuditedTable> whole) {
    private static final int OVERHEAD_BYTES = 1024;

    static KeptTable refused(Refusal refusal) {
        return new KeptTable(new Verdict.Refused(refusal), Optional.empty());
    }

    int bytes() {
        return OVERHEAD_BYTES + whole.map(AuditedTable::bytes).orElse(0);
    }
}
