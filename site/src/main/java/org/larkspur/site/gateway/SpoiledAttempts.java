package org.larkspur.site.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.site.disk.Durable;

/**
 * The attempts that had been given unverified answers when rot was last found. The site rebuilds its store, and could
 * serve them again, but what they have computed so far may be wrong. So the list is kept off the state disk.
 */
final class SpoiledAttempts {
    /** An attempt that was not told within so many later ones has long ended. */
    private static final int MOST_ATTEMPTS = 1 << 15;

    private final Path file;
    private final SequencedSet<String> names = new LinkedHashSet<>();

    SpoiledAttempts(Path markFolder) throws IOException {
        this.file = Durable.createFolder(markFolder).resolve("spoiled");
        if (Files.exists(file)) {
            names.addAll(Files.readAllLines(file));
        }
    }

    boolean contains(AttemptId attempt) {
        return !names.isEmpty() && names.contains(attempt.toString());
    }

    void addAll(List<AttemptId> attempts) {
        SequencedSet<String> all = new LinkedHashSet<>(names);
        if (!all.addAll(attempts.stream().map(AttemptId::toString).toList())) {
            return;
        }
        while (all.size() > MOST_ATTEMPTS) {
            all.removeFirst();
        }
        try {
            Durable.write(file, String.join("\n", all).getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        names.clear();
        names.addAll(all);
    }
}
