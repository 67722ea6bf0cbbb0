package org.larkspur.site.scan;

import java.util.BitSet;
import org.larkspur.site.store.ColumnSets;

/** The columns that a {@link SideSurvey} looks at. It says nothing of the others, and is found again only under this very set. */
record SurveyedColumns(PanelSource source, BitSet columns) {
    /** All the source's columns, so that the evidence serves other jobs too, unless that would mean reading far more of a table. */
    static SurveyedColumns of(FoldedView view) {
        PanelSource source = view.source();
        boolean few = source instanceof PanelSource.Stored && ColumnSets.areFew(view.needed(), source.cols());
        return new SurveyedColumns(source, few ? view.needed() : ColumnSets.all(source.cols()));
    }
}
