package org.larkspur.protocol.codec;

import static org.larkspur.protocol.codec.Messages.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.larkspur.algebra.catalog.CohortTerms;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.Wire;

/** A site's declared segments, as its announcement has them. */
final class DeclaredSegments {
    private DeclaredSegments() {}

    static List<Wire.Segments> encode(CohortTerms terms) {
        List<Wire.Segments> all = new ArrayList<>();
        new TreeMap<>(terms.segments())
                .forEach((dataset, columns) -> new TreeMap<>(columns)
                        .forEach((column, cuts) -> all.add(Wire.Segments.newBuilder()
                                .setDataset(dataset.name())
                                .setColumn(column)
                                .addAllCuts(cuts)
                                .build())));
        return all;
    }

    static CohortTerms decode(Wire.Announcement announcement) {
        Map<DatasetName, Map<String, List<Double>>> segments = new HashMap<>();
        for (Wire.Segments one : announcement.getSegmentsList()) {
            require(one.getCutsList().stream().allMatch(Double::isFinite), "a cut point that is no number");
            segments.computeIfAbsent(new DatasetName(one.getDataset()), _ -> new HashMap<>())
                    .put(one.getColumn(), List.copyOf(one.getCutsList()));
        }
        return new CohortTerms(announcement.getLeastLenders(), segments);
    }
}
