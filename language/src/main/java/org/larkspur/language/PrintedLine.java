package org.larkspur.language;

import java.util.List;
import java.util.stream.Collectors;

/**
 * What one call of {@code print} gave. Each number keeps its value beside its text, so that runs can be compared beyond the digits
 * that a format shows.
 *
 * @param line of the script
 * @param turn stands for the turns of the loops around the call, and is the same in all runs
 * @param isInDoubt whether rounding decides that it is printed at all
 */
public record PrintedLine(List<Piece> pieces, int line, long turn, boolean isInDoubt) {
    /** A part of a string. */
    public sealed interface Piece {
        String text();
    }

    public record Words(String text) implements Piece {}

    /**
     * A number or a truth value.
     *
     * @param radius how far from the value that of another correct engine may be, as far as is known yet
     */
    public record Figure(String text, double value, double radius) implements Piece {}

    public static String textOf(List<Piece> pieces) {
        return pieces.stream().map(Piece::text).collect(Collectors.joining());
    }

    public List<Figure> figures() {
        return pieces.stream()
                .filter(Figure.class::isInstance)
                .map(Figure.class::cast)
                .toList();
    }
}
