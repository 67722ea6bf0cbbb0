package org.larkspur.site.source;

import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** The lines of delimited text, in order. All the cores split them into cells, and prepare them, before they are asked for. */
final class CsvLines<T> implements Batches<T> {
    /** Small, since a cell takes ten times its text's memory, and the collector must copy those that wait. */
    static final int PIECE_CHARACTERS = 1 << 16;

    private static final int PIECES_AHEAD = Math.min(3 * Background.CORES, 64);

    /** @param failure what stopped the parser after these lines, or null */
    private record Piece<T>(List<T> lines, IOException failure) {}

    private final ExecutorService parsers = Executors.newFixedThreadPool(
            Background.CORES, Thread.ofPlatform().name("csv").daemon().factory());
    private final Format format;
    private final Function<List<String>, T> prepare;
    private final Batches<Future<Piece<T>>> pieces;
    private Iterator<T> lines = Collections.emptyIterator();
    private IOException failure;

    /** @param prepare takes a line's cells, on any thread */
    CsvLines(Reader text, Format format, int pieceCharacters, Function<List<String>, T> prepare) {
        this.format = format;
        this.prepare = prepare;
        WholeLines texts = new WholeLines(TextFile.withPlainQuotes(text, format), format.between(), pieceCharacters);
        this.pieces = new ReadAhead<>(texts.map(piece -> parsers.submit(() -> parse(piece))), PIECES_AHEAD);
    }

    private Piece<T> parse(String text) {
        List<T> prepared = new ArrayList<>();
        try (CsvParser parser = TextFile.parser(Reader.of(text), format.between())) {
            for (List<String> cells = new ArrayList<>();
                    TextFile.next(parser, cells);
                    cells = new ArrayList<>(cells.size())) {
                prepared.add(prepare.apply(cells));
            }
        } catch (IOException e) {
            return new Piece<>(prepared, e);
        }
        return new Piece<>(prepared, null);
    }

    @Override
    public Optional<T> next() throws IOException {
        while (!lines.hasNext()) {
            if (failure != null) {
                throw failure;
            }
            Optional<Future<Piece<T>>> next = pieces.next();
            if (next.isEmpty()) {
                return Optional.empty();
            }
            Piece<T> piece = Background.resultOf(next.get());
            lines = piece.lines.iterator();
            failure = piece.failure;
        }
        return Optional.of(lines.next());
    }

    @Override
    public void close() throws IOException {
        try (parsers) {
            pieces.close();
            parsers.shutdownNow();
        }
    }
}
