package org.larkspur.site.store;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.Publication.Part;

/**
 * The version that answers one view of one dataset.
 *
 * @param column the declared column that a cohort tests, or {@link Changes#WHOLE}
 * @param version empty if an erasure has closed the view
 * @param lack what the newest rows lack, if they are not the ones that answer. Only the owner may see it
 */
record ViewState(DatasetName dataset, String column, Optional<Publication> version, Optional<String> lack) {
    /**
     * @param held oldest first
     * @param holdings of the last of them
     * @param waiting why a later publication waits, if one does
     */
    static List<ViewState> allOf(
            List<Publication> held, Optional<String> waiting, Declarations declared, List<Holding> holdings) {
        List<ViewState> states = new ArrayList<>();
        Publication current = held.getLast();
        for (Holding holding : holdings) {
            Part part = current.part(holding.dataset()).orElseThrow();
            states.add(new ViewState(
                    part.dataset(),
                    Changes.WHOLE,
                    Optional.of(current).filter(_ -> holding.isLinked() || !part.isClosed()),
                    waiting.or(() -> holding.isLinked()
                            ? LinkedRange.closedIn(current, part.dataset())
                            : part.lackOf(Changes.WHOLE))));
            for (Holding other : holdings) {
                for (Column column :
                        other.keys().equals(holding.keys()) ? other.schema().columns() : List.<Column>of()) {
                    if (declared.cutsOf(other.dataset(), column.name()).isPresent()) {
                        String view = Changes.viewBy(other.dataset(), column);
                        states.add(new ViewState(
                                part.dataset(),
                                column.name(),
                                Versions.answering(held, view)
                                        .filter(version -> version.part(part.dataset())
                                                .filter(own -> !own.isClosed())
                                                .isPresent()),
                                part.lackOf(view).or(() -> waiting.map(_ -> "it waits with the whole book"))));
                    }
                }
            }
        }
        return states;
    }

    static Map<DatasetName, Freshness> datesOf(List<ViewState> states, List<DataVersion> earlier) {
        Map<DatasetName, Map<String, LocalDate>> dates = new TreeMap<>();
        for (ViewState state : states) {
            Map<String, LocalDate> own = dates.computeIfAbsent(state.dataset, _ -> new TreeMap<>());
            state.date().ifPresent(day -> own.putIfAbsent(state.column, day));
        }
        Map<DatasetName, Freshness> all = new TreeMap<>();
        dates.forEach((dataset, own) -> all.put(
                dataset,
                new Freshness(
                        own,
                        earlier,
                        states.stream()
                                .filter(state -> state.dataset.equals(dataset) && state.version.isEmpty())
                                .map(ViewState::column)
                                .distinct()
                                .toList())));
        return all;
    }

    private Optional<LocalDate> date() {
        return version.flatMap(own -> own.part(dataset)).flatMap(Part::date);
    }

    /** As in {@code loans by issued: still serving 2024-12-31; 61 of 105 new rows}. */
    String line() {
        String serving = version.map(own -> (lack.isPresent() ? "still serving " : "serving ")
                        + date().map(Object::toString).orElse("version " + own.version()))
                .orElse("closed by an erasure");
        return "%s%s: %s%s"
                .formatted(
                        dataset,
                        column.equals(Changes.WHOLE) ? ", whole book" : " by " + column,
                        serving,
                        lack.map(why -> "; " + why).orElse(""));
    }
}
