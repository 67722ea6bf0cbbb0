package org.larkspur.masked;

import java.io.IOException;
import java.util.List;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.Wire;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** Decides, for every protocol, whether a range of the host's rows may meet a caller's. */
final class RangeAdmission {
    private RangeAdmission() {}

    /**
     * Equal digests mean equal sets of keys. Both sites hold their rows in key order, so row meets row. A linked range was judged when it
     * was published, and only the whole of it is served, to its own lender.
     *
     * @return the rules under which the host must certify its side
     * @throws Declined if the keys differ, or the range may not be served
     */
    static Rules admit(
            ExchangeContext here, Snapshot snapshot, Table base, Wire.Deal deal, PeerWire.OptIn callers, Rules own)
            throws IOException {
        long first = deal.getFirstRow();
        long rows = deal.getRows();
        KeyDigest theirs = new KeyDigest(callers.getKeysHigh(), callers.getKeysLow());
        if (base.holding().isLinked() && callers.getRows() == rows) {
            return forPeopleOf(linkedRows(snapshot, base.holding(), deal, theirs), base, own);
        }
        if (callers.getRows() != rows
                || rows > base.rows() - first
                || !theirs.equals(here.site()
                        .store()
                        .keysOf(snapshot.version(), base.holding().dataset(), first, rows))) {
            throw Declined.because(Refusal.KEYS_INTERLEAVE);
        }
        // The caller sees only a link that breaks, so the site's own log must name the fault.
        try {
            if (!here.served().admit(snapshot.version(), base.holding(), first, rows, own)) {
                throw Declined.because(Refusal.NARROW_FILTER);
            }
        } catch (IOException e) {
            throw new IOException("the record of served ranges under mark_dir cannot be read or written: " + e, e);
        }
        return forPeopleOf(snapshot, base, own);
    }

    /** The rules under which a site must certify its side, on all the rows of this table. */
    static Rules forPeopleOf(Snapshot snapshot, Table base, Rules own) {
        return own.forPeopleWith(snapshot.rowsPerPerson(List.of(base.holding().dataset())));
    }

    /** The snapshot that has just the range's rows. A partner that follows the same lenders meets all of them. */
    private static Snapshot linkedRows(Snapshot snapshot, Holding linked, Wire.Deal deal, KeyDigest theirs) {
        if (deal.getFirstRow() == 0 && deal.getRows() == linked.rows() && theirs.equals(linked.keys())) {
            return snapshot;
        }
        SiteId caller = new SiteId(deal.getPeer());
        return linked.linkOf(caller)
                .filter(range -> range.firstRow() == deal.getFirstRow()
                        && range.rows() == deal.getRows()
                        && range.keys().equals(theirs))
                .map(_ -> snapshot.byLender().get(caller))
                .orElseThrow(() -> Declined.because(Refusal.DIFFERENT_KEYS));
    }
}
