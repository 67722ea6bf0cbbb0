package org.larkspur.gate.view;

import org.larkspur.algebra.id.DatasetName;

/** What a site knows of the pinned version of its datasets without reading a row. */
public interface DatasetStatistics {
    long rows(DatasetName dataset);

    ColumnStatistics statistics(DatasetName dataset, int column);
}
