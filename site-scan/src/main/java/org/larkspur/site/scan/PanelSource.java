package org.larkspur.site.scan;

import org.larkspur.site.store.Table;

/** What fills a tile's panel. The products of all consumers with the same stored table are stacked. */
sealed interface PanelSource permits PanelSource.Stored, PreparedTable {
    int cols();

    record Stored(Table table) implements PanelSource {
        @Override
        public int cols() {
            return table.cols();
        }
    }
}
