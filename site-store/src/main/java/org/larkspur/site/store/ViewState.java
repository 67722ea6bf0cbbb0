package org.larkspur.site.store;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
 * @param version empty if the view is closed
 * @param oldest the version that answers if a cohort on a view that waits also tests the dataset's other declared columns
 * @param lack what the newest rows lack, if they are not the ones that answer. Only the owner may see it
 */
record ViewState(
        DatasetName dataset,
        String column,
        Optional<Publication> version,
        Optional<Publication> oldest,
        Optional<String> lack) {
    /**
     * @param holdings of the current version
     * @param waiting why a later publication waits, if one does
     */
    static List<ViewState> allOf(
            Answering answering, Optional<String> waiting, Declarations declared, List<Holding> holdings) {
        List<ViewState> states = new ArrayList<>();
        Publication current = answering.held().getLast();
        for (Holding holding : holdings) {
            Part part = current.part(holding.dataset()).orElseThrow();
            Optional<Publication> whole = Optional.of(current).filter(_ -> holding.isLinked() || !part.isClosed());
            states.add(new ViewState(
                    part.dataset(),
                    Changes.WHOLE,
                    whole,
                    whole,
                    waiting.or(() -> holding.isLinked()
                            ? LinkedRange.closedIn(current, part.dataset())
                            : part.lackOf(Changes.WHOLE))));
            Answering own = answering.on(List.of(part.dataset()));
            Map<String, String> columns = viewsOf(holding, declared, holdings);
            Optional<Publication> ofAll = own.newestFor(columns.keySet().stream()
                    .filter(view -> own.newestFor(view).isPresent())
                    .map(WantedView::allOf)
                    .collect(Collectors.toSet()));
            columns.forEach((view, column) -> {
                Optional<Publication> version = own.newestFor(view)
                        .filter(found -> found.part(part.dataset())
                                .filter(old -> !old.isClosed())
                                .isPresent());
                states.add(new ViewState(
                        part.dataset(),
                        column,
                        version,
                        version.map(found -> found.equals(current) ? found : ofAll.orElse(found)),
                        part.lackOf(view).or(() -> waiting.map(_ -> "it waits with the whole book"))));
            });
        }
        return states;
    }

    /** The name of each one's column. */
    private static Map<String, String> viewsOf(Holding holding, Declarations declared, List<Holding> holdings) {
        Map<String, String> columns = new LinkedHashMap<>();
        for (Holding other : holdings) {
            for (Column column :
                    other.keys().equals(holding.keys()) ? other.schema().columns() : List.<Column>of()) {
                if (declared.cutsOf(other.dataset(), column.name()).isPresent()) {
                    columns.put(Changes.viewBy(other.dataset(), column), column.name());
                }
            }
        }
        return columns;
    }

    static Map<DatasetName, Freshness> datesOf(List<ViewState> states, List<DataVersion> earlier) {
        Map<DatasetName, Map<String, LocalDate>> dates = new TreeMap<>();
        for (ViewState state : states) {
            Map<String, LocalDate> own = dates.computeIfAbsent(state.dataset, _ -> new TreeMap<>());
            state.dateOf(state.oldest).ifPresent(day -> own.putIfAbsent(state.column, day));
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

    private Optional<LocalDate> dateOf(Optional<Publication> answering) {
        return answering.flatMap(own -> own.part(dataset)).flatMap(Part::date);
    }

    /** As in {@code loans by issued: still serving 2024-12-31; 61 of 105 new rows}. */
    String line() {
        String serving = version.map(own -> (lack.isPresent() ? "still serving " : "serving ")
                        + dateOf(version).map(Object::toString).orElse("version " + own.version()))
                .orElse(
                        column.equals(Changes.WHOLE)
                                ? "closed by an erasure"
                                : "closed by an erasure or by going back");
        return "%s%s: %s%s"
                .formatted(
                        dataset,
                        column.equals(Changes.WHOLE) ? ", whole book" : " by " + column,
                        serving,
                        lack.map(why -> "; " + why).orElse(""));
    }
}
