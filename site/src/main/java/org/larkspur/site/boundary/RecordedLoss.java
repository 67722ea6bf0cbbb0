package org.larkspur.site.boundary;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.disk.Durable;

/**
 * The operator's step that lets a site serve again after lines are lost for good. It writes a line that says so, which
 * fails every later audit. That line begins a new series of numbers, far beyond any that the lost lines can have had. So
 * no number is used twice, and an anchor from before the loss is known by its number, whichever coordinator brings it.
 */
public final class RecordedLoss {
    public static final String ADVICE = "Restore both copies of the log from one that has that line."
            + " If there is none, `larkspur record-loss` lets the site serve again, and every later audit reports it";

    static final String WHAT = "lines lost";

    private static final long SERIES = 1_000_000_000_000L;
    /** Keeps every number exact for readers that take JSON's numbers for doubles. */
    private static final long MAX_SERIES = 9000;

    private final SiteId site;
    private final List<LogFolder> folders;
    private final Reconciliation reconciliation;

    public RecordedLoss(SiteId site, Path folder, Path secondCopy) {
        this.site = site;
        this.folders = List.of(new LogFolder(folder), new LogFolder(secondCopy));
        this.reconciliation = new Reconciliation(folders.getFirst(), folders.getLast());
    }

    /** Whether a loss was recorded after this line, and before that one or in it. */
    static boolean liesBetween(LogHead earlier, LogHead later) {
        return earlier.seq() / SERIES < later.seq() / SERIES;
    }

    /** Whether no line has the number before this one, as for the first line and for one that records a loss. */
    static boolean beginsSeries(long seq) {
        return seq % SERIES == 1;
    }

    /** The first number of this line's series. */
    static long seriesOf(long seq) {
        return seq / SERIES * SERIES + 1;
    }

    /**
     * @param missing a line that a coordinator has seen
     * @return the line that was written
     * @throws IOException also if nothing is known to be lost
     */
    public LogHead write(Optional<LogHead> missing, String reason) throws IOException {
        try (BoundaryLog log = BoundaryLog.open(
                site, folders.getFirst().path(), folders.getLast().path())) {
            if (missing.map(log::holds).orElse(true)) {
                throw new IOException("the boundary log is not known to lack any line, so nothing was recorded");
            }
        } catch (LinesLostException expected) {
            // That is what the operator has come to record.
        }
        return writeKnown(missing, reason);
    }

    /** As {@link #write}, for a caller that has found the loss itself. */
    public LogHead writeKnown(Optional<LogHead> missing, String reason) throws IOException {
        reconciliation.createFolders();
        LogHead last = reconciliation.lastSoundLine();
        long furthest = Stream.of(Stream.of(last), missing.stream(), reconciliation.seals().stream())
                .flatMap(lines -> lines)
                .mapToLong(LogHead::seq)
                .max()
                .orElseThrow();
        long series = Math.max(
                                furthest,
                                reconciliation.newestFirst().stream()
                                        .findFirst()
                                        .orElse(0L))
                        / SERIES
                + 1;
        if (series > MAX_SERIES) {
            throw new IOException("the boundary log cannot have had a line " + furthest);
        }
        Line line = Line.after(
                new LogHead(series * SERIES, last.hash()), Line.time(Instant.now()), site, Line.describeLoss(reason));
        // The line comes first, so that no crash leaves a log which serves and does not tell of the loss.
        for (LogFolder folder : folders) {
            Durable.write(folder.file(line.head().seq()), LogFolder.join(List.of(line)));
        }
        reconciliation.splitAtGaps();
        return line.head();
    }
}
