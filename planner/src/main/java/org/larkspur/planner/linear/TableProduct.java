package org.larkspur.planner.linear;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.planner.rewrite.RowTraits;
import org.larkspur.planner.rewrite.SiteGroups;

/** A cross product that is read from the tables of moments that jobs share, as far as the gate releases their cells. */
public final class TableProduct {
    private final Bilinear product;
    private final List<Coverage> needs;
    private final List<Coverage> tables;
    private final SiteGroups groups;

    private TableProduct(Bilinear product, SiteGroups groups) {
        this.product = product;
        this.groups = groups;
        this.needs = product.needs().stream().map(Coverage::rounded).toList();
        this.tables = needs.stream().distinct().toList();
    }

    /** Empty unless it follows from tables that one group of sites can build. */
    public static Optional<TableProduct> of(Fragment.Cross cross, SiteGroups groups) {
        return new HoistGram(RowTraits.memo(), groups, false)
                .apply(cross)
                .filter(product -> product.needs().stream()
                        .allMatch(need -> groups.together(need.key().datasets())))
                .map(product -> new TableProduct(product, groups));
    }

    public List<Fragment.Moments> tables() {
        return tables.stream()
                .map(table ->
                        (Fragment.Moments) groups.localize(table.fragment()).orElseThrow())
                .toList();
    }

    /** Its cells, given each of its {@link #tables}. Those that rest on a withheld cell are NaN. */
    public Matrix cells(List<MomentTable> replies) {
        return product.cellsWithGaps(needs.stream()
                .map(need -> new GramTable(need, replies.get(tables.indexOf(need)), Optional.empty()))
                .toList());
    }
}
