package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.protocol.codec.NumberedVersion;

/**
 * Recognizes a version that the site replaced before it numbered its publications. Such a site kept no list of names, but it remembers
 * the last tables of each dataset, and a version's name follows from one table of each.
 */
final class ForgottenVersions {
    /** About a second's work, and enough for every choice among four datasets. */
    private static final int MOST_TRIES = 30_000;

    /** For each dataset, what it may have been in that version, the likeliest first. Empty stands for not yet published. */
    private final List<List<Optional<Publication.Part>>> choices = new ArrayList<>();

    private ForgottenVersions(NumberedVersion seen, List<Publication.Part> remembered) {
        remembered.stream()
                .collect(Collectors.groupingBy(Publication.Part::dataset))
                .forEach((dataset, tables) -> {
                    List<Optional<Publication.Part>> ofDataset = new ArrayList<>();
                    if (!seen.rows().containsKey(dataset.name())) {
                        ofDataset.add(Optional.empty());
                    }
                    tables.forEach(table -> ofDataset.add(Optional.of(table)));
                    choices.add(ofDataset);
                });
    }

    /** @param remembered each dataset's latest table first */
    static boolean include(NumberedVersion seen, List<Publication.Part> remembered, Secret siteSecret)
            throws IOException {
        ForgottenVersions versions = new ForgottenVersions(seen, remembered);
        Queue<List<Integer>> toTry = new ArrayDeque<>(List.of(Collections.nCopies(versions.choices.size(), 0)));
        Set<List<Integer>> queued = new HashSet<>(toTry);
        while (!toTry.isEmpty()) {
            List<Integer> choice = toTry.remove();
            if (Publication.of(versions.partsOf(choice), siteSecret).version().equals(seen.version())) {
                return true;
            }
            if (queued.size() < MOST_TRIES) {
                versions.near(choice).stream().filter(queued::add).forEach(toTry::add);
            }
        }
        return false;
    }

    private List<Publication.Part> partsOf(List<Integer> choice) {
        return IntStream.range(0, choices.size())
                .boxed()
                .flatMap(dataset -> choices.get(dataset).get(choice.get(dataset)).stream())
                .toList();
    }

    /** A publication tends to change a few datasets, or all but a few. */
    private List<List<Integer>> near(List<Integer> choice) {
        List<List<Integer>> near = new ArrayList<>();
        List<Integer> allEarlier = new ArrayList<>(choice);
        for (int dataset = 0; dataset < choices.size(); dataset++) {
            int earlier = Math.min(choice.get(dataset) + 1, choices.get(dataset).size() - 1);
            allEarlier.set(dataset, earlier);
            for (int other : List.of(earlier, Math.max(choice.get(dataset) - 1, 0))) {
                near.add(new ArrayList<>(choice));
                near.getLast().set(dataset, other);
            }
        }
        near.addFirst(allEarlier);
        return near;
    }
}
