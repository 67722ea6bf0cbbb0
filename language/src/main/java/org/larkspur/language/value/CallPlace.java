package org.larkspur.language.value;

import java.util.Arrays;

/**
 * Where the script, or one of the calls that {@code lapply} makes, stands in the order in which a loop would have run them.
 * Calls take turns as their aggregates arrive, so their draws, writes and printed lines go by this and not by the time.
 */
public final class CallPlace {
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    /** For each caller, which of its {@code lapply}s this is and which item; and last, how many this call has begun itself. */
    private long[] path;

    private long nextSeed;

    private CallPlace(long[] path, long nextSeed) {
        this.path = path;
        this.nextSeed = nextSeed;
    }

    public static CallPlace ofScript() {
        return new CallPlace(new long[1], Long.MIN_VALUE);
    }

    public CallPlace copy() {
        return new CallPlace(path, nextSeed);
    }

    /** Of the call for one item of the next {@code lapply}. */
    public CallPlace ofItem(int item) {
        long[] longer = Arrays.copyOf(path, path.length + 2);
        longer[path.length] = item;
        long seed =
                Arrays.stream(longer).reduce(0, (hash, step) -> Long.rotateLeft((hash + step + 1) * GOLDEN_RATIO, 29));
        return new CallPlace(longer, seed);
    }

    /** Moves behind all the calls of that {@code lapply}. */
    public void passLapply() {
        path = path.clone();
        path[path.length - 1]++;
    }

    /** Never changed afterwards. Places are in the order of {@link Arrays#compare(long[], long[])}. */
    long[] path() {
        return path;
    }

    long nextSeed() {
        return nextSeed++;
    }
}
