package org.larkspur.accuracy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.Lineage;
import org.larkspur.language.value.MemoryAccount;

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

    /**
     * The runs that decide a close call repeat the first two perturbed runs up to it, so those two have this much more room for their
     * small replies. It holds about 1,000 iterations of a solver on 400 columns.
     */
    private static final long ROOM_OF_THE_FIRST_PAIR = 16 << 20;

    private static final long SMALL_REPLY = 1 << 15;

    private final ReplySource source;
    private final long mostBytes;
    private final Map<Lineage, Combined> entries = new HashMap<>();
    private long bytes;
    private long bytesOfTheFirstPair;

    public ReplyLog(ReplySource source, long mostBytes) {
        this.source = source;
        this.mostBytes = mostBytes;
    }

    @Override
    public List<Combined> answer(Round round) throws InterruptedException {
        Round rest =
                round.without(request -> entries.containsKey(request.question().lineage()));
        List<Combined> replies = source.answer(rest);
        Map<Lineage, Combined> fresh = new HashMap<>();
        for (int i = 0; i < replies.size(); i++) {
            Lineage key = rest.requests().get(i).question().lineage();
            fresh.put(key, replies.get(i));
            keep(key, rest.requests().get(i), replies.get(i));
        }
        if (!fresh.isEmpty()) {
            MemoryAccount.current().hold(this, (bytes + bytesOfTheFirstPair) / Double.BYTES);
        }
        return round.requests().stream()
                .map(request -> request.question().lineage())
                .map(key -> fresh.getOrDefault(key, entries.get(key)))
                .toList();
    }

    private void keep(Lineage key, Round.Request request, Combined reply) {
        if (entries.containsKey(key)) {
            return;
        } else if (bytes + reply.bytes() < mostBytes) {
            bytes += BYTES_OF_AN_ENTRY + reply.bytes();
            entries.put(key, reply);
        } else if (request.asker() instanceof Asker.Perturbed(int number)
                && number < 2
                && reply.bytes() <= SMALL_REPLY
                && bytesOfTheFirstPair < Math.min(ROOM_OF_THE_FIRST_PAIR, 4 * mostBytes)) {
            bytesOfTheFirstPair += BYTES_OF_AN_ENTRY + reply.bytes();
            entries.put(key, reply);
        }
    }
}
