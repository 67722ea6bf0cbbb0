package org.larkspur.accuracy;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.language.value.Space;
import org.larkspur.planner.Question;

/**
 * Answers from memory whatever was answered before. A run is a function of its script and its replies, so starting it
 * again over the log replays it without a round trip. A log belongs to one attempt, whose data versions are pinned.
 *
 * <p>A full log keeps its oldest entries, since a replay starts from those. What it lacks is asked again. Its memory counts
 * as the job's.
 */
public final class ReplyLog implements ReplySource {
    /** A reply without cells still has a key, and a place in the map. */
    private static final int BYTES_OF_AN_ENTRY = 256;

    /** What a reply is to. Some questions go to fewer sites than hold the rows. */
    public record Key(Lineage fragment, List<SiteId> sites) {
        public static Key of(Question question) {
            return new Key(question.fragment().lineage(), question.sites());
        }
    }

    /** Hears of the replies that came from the source, a round at a time, whether or not the log has room for them. */
    @FunctionalInterface
    public interface Listener {
        Listener NONE = _ -> {};

        void answered(Map<Key, Combined> entries);
    }

    private final ReplySource source;
    private final long mostBytes;
    private final Listener listener;
    private final Map<Key, Combined> entries = new HashMap<>();
    private long bytes;

    public ReplyLog(ReplySource source, long mostBytes, Listener listener) {
        this.source = source;
        this.mostBytes = mostBytes;
        this.listener = listener;
    }

    /** Adds a reply that was stored earlier in this attempt, whatever room there is. The listener is not told. */
    public void restore(Key key, Combined reply) {
        if (entries.putIfAbsent(key, reply) == null) {
            bytes += BYTES_OF_AN_ENTRY + reply.bytes();
        }
    }

    @Override
    public List<Combined> answer(Round round) throws InterruptedException {
        Round rest = round.without(request -> entries.containsKey(Key.of(request.question())));
        List<Combined> replies = source.answer(rest);
        Map<Key, Combined> fresh = new LinkedHashMap<>();
        for (int i = 0; i < replies.size(); i++) {
            Key key = Key.of(rest.requests().get(i).question());
            fresh.put(key, replies.get(i));
            if (bytes + replies.get(i).bytes() < mostBytes) {
                restore(key, replies.get(i));
            }
        }
        if (!fresh.isEmpty()) {
            listener.answered(fresh);
            Space.current().hold(this, bytes / Double.BYTES);
        }
        return round.requests().stream()
                .map(request -> Key.of(request.question()))
                .map(key -> fresh.getOrDefault(key, entries.get(key)))
                .toList();
    }
}
