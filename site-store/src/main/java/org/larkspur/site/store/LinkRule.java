package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.Rules;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.Publication.Part;

/**
 * A job may name any lenders, so the sums over any two ranges of a linked dataset can be subtracted. Each range must therefore hold no
 * people or enough, and differ from every other in no people or enough.
 */
final class LinkRule {
    private final List<Part> lists;

    /** For two lists: the people in both, and those who have as many rows in each. For one list twice: its people. */
    private final long[][] shared;

    private final long[][] alike;
    private long mostRows;

    private record Place(int list, StoredRows.Cursor cursor) {}

    /** @param lists those of all the ranges of one dataset */
    LinkRule(List<Part> lists, TableDirectory directory) throws IOException {
        this.lists = lists;
        this.shared = new long[lists.size()][lists.size()];
        this.alike = new long[lists.size()][lists.size()];
        List<Place> places = new ArrayList<>();
        try {
            for (Part list : lists) {
                places.add(new Place(
                        places.size(),
                        new StoredRows(directory.table(list.table()).files()).from(0)));
            }
            merge(places);
        } finally {
            places.forEach(place -> place.cursor.close());
        }
    }

    /** The most rows that one person has in all the ranges together. */
    long rowsPerPerson() {
        return mostRows;
    }

    /** For a lender whose ranges are new. The others have passed before, perhaps under a lower threshold. */
    void check(SiteId lender, Rules rules) throws ImportException {
        for (int one = 0; one < lists.size(); one++) {
            People.Link link = lists.get(one).people().link().orElseThrow();
            if (link.lender().equals(lender)) {
                require(shared[one][one], link, "has only %d people of %s", rules);
                for (int other = 0; other < lists.size(); other++) {
                    long both = shared[one][one] + shared[other][other];
                    String problem = "differs in only %d people between %s and "
                            + lists.get(other).people().link().orElseThrow().lender();
                    require(both - 2 * shared[one][other], link, problem, rules);
                    require(both - shared[one][other] - alike[one][other], link, problem, rules);
                }
            }
        }
    }

    private static void require(long people, People.Link link, String problem, Rules rules) throws ImportException {
        if (!rules.allowsChange(people)) {
            throw new ImportException("TOO_FEW_ROWS: dataset '%s' %s. That must be none, or at least %d"
                    .formatted(link.dataset(), problem.formatted(people, link.lender()), rules.threshold()));
        }
    }

    private void merge(List<Place> places) throws IOException {
        PriorityQueue<Place> next = new PriorityQueue<>(Comparator.comparingLong(place -> place.cursor.key()));
        List<Place> person = new ArrayList<>(places);
        while (true) {
            for (Place place : person) {
                if (place.cursor.hasRow()) {
                    next.add(place);
                }
            }
            if (next.isEmpty()) {
                return;
            }
            person.clear();
            long key = next.element().cursor.key();
            while (!next.isEmpty() && next.element().cursor.key() == key) {
                person.add(next.remove());
            }
            count(person);
            person.forEach(place -> place.cursor.skip());
        }
    }

    private void count(List<Place> person) {
        // A job has one range of each lender.
        Map<SiteId, Long> rows = new HashMap<>();
        for (Place one : person) {
            rows.merge(
                    lists.get(one.list).people().link().orElseThrow().lender(), (long) one.cursor.cell(0), Math::max);
            for (Place other : person) {
                if (one.cursor.cell(0) > 0 && other.cursor.cell(0) > 0) {
                    shared[one.list][other.list]++;
                    alike[one.list][other.list] += one.cursor.cell(0) == other.cursor.cell(0) ? 1 : 0;
                }
            }
        }
        mostRows =
                Math.max(mostRows, rows.values().stream().mapToLong(own -> own).sum());
    }
}
