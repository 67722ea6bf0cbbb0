package org.larkspur.coordinator.masked;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.catalog.RowAlignment;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.masked.MaskedProductShape;

/**
 * One caller's rows of a masked product, at pinned versions. This is what is built, retried and kept on its own, so that
 * one lender's restart or new version costs only that lender's rows.
 */
public record Pairing(Party caller, Party host, RowAlignment alignment) {
    /** @param threshold the site certifies its side under this one, whatever its policy has been lowered to since */
    public record Party(SiteId site, DataVersion version, Fragment.Moments side, int threshold) {}

    /** In the order of the product's callers. */
    public static List<Pairing> of(
            MaskedProduct product, Function<SiteId, DataVersion> versions, Map<SiteId, MaskedTerms> optIns) {
        Party host = new Party(
                product.host(),
                versions.apply(product.host()),
                product.hostSide(),
                optIns.get(product.host()).threshold());
        return product.hosts().alignmentsOf(product.callers()).stream()
                .map(range -> new Pairing(
                        new Party(
                                range.caller(),
                                versions.apply(range.caller()),
                                product.callerSide(),
                                optIns.get(range.caller()).threshold()),
                        host,
                        range))
                .toList();
    }

    /** Where the caller's rows begin among the host's. */
    public long firstRow() {
        return alignment.firstRow();
    }

    public long rows() {
        return alignment.rows();
    }

    /** All that decides the result. The host's range does not: it is wherever the caller's keys are. */
    public Lineage name() {
        Lineage.Builder name = Lineage.of("masked product");
        parties()
                .forEach(party -> name.add(party.site.name())
                        .add(party.equals(host) ? alignment.contentAt(host.version) : party.version.name())
                        .add(party.side.lineage())
                        .add(party.threshold));
        return name.build();
    }

    public List<Party> parties() {
        return List.of(caller, host);
    }

    public Party peerOf(Party party) {
        return party.site.equals(caller.site) ? host : caller;
    }

    public MaskedProductShape shape() {
        return new MaskedProductShape(rows(), caller.side.resultRows(), host.side.resultRows());
    }

    /** What the party is asked to confirm before a job may use the result. */
    public Wire.Reuse reuseAt(Party party) {
        return Wire.Reuse.newBuilder()
                .setPeer(peerOf(party).site.name())
                .setSide(Identifiers.encode(party.side.lineage()))
                .addAllDatasets(RowExpr.datasetsOf(party.side.roots()).stream()
                        .map(DatasetName::name)
                        .sorted()
                        .toList())
                .setThreshold(party.threshold)
                .build();
    }
}
