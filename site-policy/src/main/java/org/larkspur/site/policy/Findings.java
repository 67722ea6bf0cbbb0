package org.larkspur.site.policy;

import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.larkspur.site.memory.SharedBuilds;

/**
 * What the policy's checks have found in one table, as one check sees it. All tables share one cache, which is charged to the site's
 * memory and may forget anything.
 */
record Findings(SharedBuilds<Key, Finding> cache, Object table, Workspace workspace) {
    /** The key, the cache's own node, and a small answer. */
    private static final int BYTES_OF_AN_ENTRY = 288;

    /** @param bytes what an answer takes, beyond the few fields that every entry has room for */
    record Kind<T>(String name, ToLongFunction<T> bytes) {
        static <T> Kind<T> small(String name) {
            return new Kind<>(name, _ -> 0);
        }

        /** @param subject a lineage or a number */
        Question<T> about(Object subject, int threshold) {
            return new Question<>(this, subject, threshold);
        }
    }

    record Question<T>(Kind<T> kind, Object subject, int threshold) {}

    record Key(Object table, Question<?> question) {}

    record Finding(Object answer, int bytes) {}

    <T> Optional<T> known(Question<T> question) {
        return cache.ready(new Key(table, question)).map(finding -> answerTo(question, finding));
    }

    <T> void keep(Question<T> question, T answer) {
        cache.keep(new Key(table, question), findingOf(question, answer));
    }

    /** Reads the rows unless the answer is known, or another check is reading them for it. Only a check that may read waits for that. */
    <T> T read(Question<T> question, Supplier<T> reading) {
        return known(question).orElseGet(() -> {
            workspace.require(ColumnReader.BYTES);
            return answerTo(
                    question,
                    cache.get(new Key(table, question), () -> false, _ -> findingOf(question, reading.get())));
        });
    }

    private static <T> Finding findingOf(Question<T> question, T answer) {
        return new Finding(answer, Math.toIntExact(BYTES_OF_AN_ENTRY + question.kind.bytes.applyAsLong(answer)));
    }

    @SuppressWarnings({"unchecked", "UnusedVariable"}) // The question's kind is part of the key.
    private static <T> T answerTo(Question<T> question, Finding finding) {
        return (T) finding.answer;
    }
}
