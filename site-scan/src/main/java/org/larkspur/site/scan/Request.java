package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.gate.view.DatasetStatistics;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** What all the fragments of one step share: whose they are, which data they read, and under which rules. */
public record Request(
        AttemptId attempt,
        AnalystId analyst,
        Snapshot snapshot,
        Rules rules,
        KeptValues kept,
        KeptValues.Drafts drafts,
        boolean cancellable,
        Shard shard)
        implements DatasetStatistics {
    /** For all the site's rows. */
    public Request(
            AttemptId attempt,
            AnalystId analyst,
            Snapshot snapshot,
            Rules rules,
            KeptValues kept,
            KeptValues.Drafts drafts,
            boolean cancellable) {
        this(attempt, analyst, snapshot, rules, kept, drafts, cancellable, Shard.WHOLE);
    }

    /** The same request for work that other attempts wait for too, and that therefore outlives this one. */
    public Request shared() {
        return new Request(attempt, analyst, snapshot, rules, kept, drafts, false, shard);
    }

    /** The same request, for a pass that recalls values but writes none. */
    public Request keepingNothing() {
        return new Request(attempt, analyst, snapshot, rules, kept, kept.noDrafts(), cancellable, shard);
    }

    public Table table(DatasetName dataset) {
        Table table = snapshot.tables().get(dataset);
        if (table == null) {
            throw Declined.because(Refusal.MALFORMED);
        }
        return table;
    }

    @Override
    public long rows(DatasetName dataset) {
        return table(dataset).rows();
    }

    @Override
    public ColumnStatistics statistics(DatasetName dataset, int column) {
        return table(dataset).statistics(column);
    }

    /** The attempt that is charged for its passes, known by its kept values. Nobody is charged for {@link #shared} work. */
    public Optional<KeptValues> chargedTo() {
        return cancellable ? Optional.of(kept) : Optional.empty();
    }

    SiteId site() {
        return snapshot.tables().values().iterator().next().holding().site();
    }

    public boolean cancelled() {
        return (cancellable && (kept.closed() || drafts.superseded())) || drafts.abandoned();
    }

    public CohortName nameOf(Cohort cohort) {
        Holding base = table(cohort.base()).holding();
        List<Lineage> filters = new ArrayList<>();
        cohort.filters().forEach(filter -> filters.add(filter.lineage()));
        return new CohortName(snapshot.version(), base.keys(), base.rows(), filters, shard);
    }
}
