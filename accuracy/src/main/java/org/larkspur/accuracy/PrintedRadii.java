package org.larkspur.accuracy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.language.PrintedLine;
import org.larkspur.language.PrintedLine.Figure;
import org.larkspur.language.PrintedLine.Piece;
import org.larkspur.language.Progress;

/**
 * Measures how far rounding moves each printed number. A line is paired with the one that another run printed at the same line of
 * the script, in the same turn of its loops.
 */
final class PrintedRadii {
    private PrintedRadii() {}

    private record Place(int line, long turn) {}

    /** What another run printed. It serves for one comparison. */
    static final class OtherRun {
        private final Map<Place, Deque<PrintedLine>> unpaired = new HashMap<>();
        private final Map<Integer, PrintedLine> lastOfLine = new HashMap<>();
        private final double margin;

        /** @param margin how many times further off than this run an engine may be */
        OtherRun(Progress.Finished result, double margin) {
            this.margin = margin;
            for (PrintedLine printed : result.lines()) {
                unpaired.computeIfAbsent(new Place(printed.line(), printed.turn()), _ -> new ArrayDeque<>(1))
                        .add(printed);
                lastOfLine.put(printed.line(), printed);
            }
        }

        private Optional<PrintedLine> pairedWith(PrintedLine own) {
            return Optional.ofNullable(unpaired.get(new Place(own.line(), own.turn())))
                    .map(Deque::poll)
                    .filter(theirs -> haveTheSameWords(own, theirs));
        }

        /** A loop that ended a turn sooner still shows how far its numbers differ. */
        private Optional<PrintedLine> lastLike(PrintedLine own) {
            return Optional.ofNullable(lastOfLine.get(own.line())).filter(theirs -> haveTheSameWords(own, theirs));
        }
    }

    /** The result, with each printed number's radius as wide as the runs show. */
    static Progress.Finished widened(Progress.Finished own, List<OtherRun> others) {
        return new Progress.Finished(
                own.outputs(),
                own.lines().stream().map(line -> widened(line, others)).toList());
    }

    private static PrintedLine widened(PrintedLine own, List<OtherRun> others) {
        List<Piece> pieces = new ArrayList<>(own.pieces());
        boolean inDoubt = own.isInDoubt();
        boolean compared = false;
        for (OtherRun other : others) {
            Optional<PrintedLine> paired = other.pairedWith(own);
            inDoubt |= paired.map(PrintedLine::isInDoubt).orElse(true);
            Optional<PrintedLine> like = paired.or(() -> other.lastLike(own));
            compared |= like.isPresent();
            for (int i = 0; like.isPresent() && i < pieces.size(); i++) {
                if (pieces.get(i) instanceof Figure ours && like.get().pieces().get(i) instanceof Figure theirs) {
                    pieces.set(i, atLeast(ours, reach(ours.value(), theirs, other.margin)));
                }
            }
        }
        if (!compared) {
            pieces.replaceAll(piece -> piece instanceof Figure ours ? atLeast(ours, Double.POSITIVE_INFINITY) : piece);
        }
        return new PrintedLine(pieces, own.line(), own.turn(), inDoubt);
    }

    /** Counts differ by what was counted, which is no draw of an error that may be many times larger. */
    private static double reach(double own, Figure theirs, double margin) {
        if (own == theirs.value() || (Double.isNaN(own) && Double.isNaN(theirs.value()))) {
            return theirs.radius();
        }
        double apart = Math.abs(own - theirs.value());
        if (Double.isNaN(apart)) {
            return Double.POSITIVE_INFINITY;
        }
        boolean counts = ShownDigits.isCount(own, apart) && theirs.value() == Math.rint(theirs.value());
        return (counts ? apart : margin * apart) + theirs.radius();
    }

    private static Figure atLeast(Figure figure, double radius) {
        return radius <= figure.radius() ? figure : new Figure(figure.text(), figure.value(), radius);
    }

    private static boolean haveTheSameWords(PrintedLine one, PrintedLine other) {
        return one.pieces().size() == other.pieces().size()
                && IntStream.range(0, one.pieces().size())
                        .allMatch(i -> one.pieces().get(i) instanceof Figure
                                ? other.pieces().get(i) instanceof Figure
                                : other.pieces().get(i) instanceof PrintedLine.Words(String words)
                                        && words.strip()
                                                .equals(one.pieces()
                                                        .get(i)
                                                        .text()
                                                        .strip()));
    }

    /**
     * The result, with radii that also cover the kinks of its replay. The sites tell no width, so a count on which the runs differ
     * keeps their bound.
     */
    static Progress.Finished withKinks(Progress.Finished measured, Progress.Finished replay) {
        List<PrintedLine> lines = new ArrayList<>();
        for (int at = 0; at < measured.lines().size(); at++) {
            PrintedLine own = measured.lines().get(at);
            List<Piece> pieces = new ArrayList<>(own.pieces());
            for (int i = 0; i < pieces.size(); i++) {
                if (pieces.get(i) instanceof Figure ours
                        && replay.lines().get(at).pieces().get(i) instanceof Figure ranged
                        && !ShownDigits.isCount(ours.value(), ours.radius())) {
                    pieces.set(i, atLeast(ours, ranged.radius()));
                }
            }
            lines.add(new PrintedLine(pieces, own.line(), own.turn(), own.isInDoubt()));
        }
        return new Progress.Finished(measured.outputs(), lines);
    }

    /** Whether a kink in the replay takes digits from a number that has nine by the runs. Narrower ranges may give them back. */
    static boolean losesDigitsTo(Progress.Finished measured, Progress.Finished replay) {
        List<Figure> before = figuresOf(measured);
        List<Figure> after = figuresOf(withKinks(measured, replay));
        return IntStream.range(0, before.size())
                .anyMatch(i -> hasNineDigits(before.get(i)) && !hasNineDigits(after.get(i)));
    }

    private static boolean hasNineDigits(Figure figure) {
        return figure.radius() <= Drift.PLAIN_ROUNDING * Math.abs(figure.value());
    }

    private static List<Figure> figuresOf(Progress.Finished result) {
        return result.lines().stream().flatMap(line -> line.figures().stream()).toList();
    }

    /** How many of the printed counts and truth values may be others. */
    static long openCounts(Progress.Finished result) {
        return figuresOf(result).stream()
                .filter(figure -> ShownDigits.isCount(figure.value(), figure.radius()))
                .count();
    }
}
