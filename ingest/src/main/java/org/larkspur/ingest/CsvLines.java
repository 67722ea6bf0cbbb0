package org.larkspur.ingest;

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

/** The lines of delimited text, in order. All the cores split them into cells, and prepare them, before they are asked for. */
final class CsvLines<T> implements Batches<T> {
    /** Small, since a cell takes ten times its text's memory, and the collector must copy those that wait. */
    static final int PIECE_CHARACTERS = 1 << 16;

    private static final int PIECES_AHEAD = Math.min(3 * Background.CORES, 64);

    /** It may run on any thread. */
    interface Preparation<T> {
        /** @param lines that the cells take up in the text */
        T of(List<String> cells, long lines);
    }

    /** @param failure what stopped the parser after these lines, or null */
    private record Piece<T>(List<T> lines, IOException failure) {}

    private final ExecutorService parsers = Executors.newFixedThreadPool(
            Background.CORES, Thread.ofPlatform().name("csv").daemon().factory());
    private final Format format;
    private final Preparation<T> prepare;
    private final Batches<Future<Piece<T>>> pieces;
    private Iterator<T> lines = Collections.emptyIterator();
    private IOException failure;

    CsvLines(Reader text, Format format, int pieceCharacters, Preparation<T> prepare) {
        this.format = format;
        this.prepare = prepare;
        WholeLines texts = new WholeLines(TextFile.withPlainQuotes(text, format), format.between(), pieceCharacters);
        this.pieces = new BatchesAhead<>(texts.map(piece -> parsers.submit(() -> parse(piece))), PIECES_AHEAD);
    }

    private Piece<T> parse(String text) {
        List<List<String>> parsed = new ArrayList<>();
        IOException stop = null;
        try (CsvParser parser = TextFile.parser(Reader.of(text), format.between())) {
            for (List<String> cells = new ArrayList<>();
                    TextFile.next(parser, cells);
                    cells = new ArrayList<>(cells.size())) {
                parsed.add(cells);
            }
        } catch (IOException e) {
            stop = e;
        }
        boolean unbroken = text.indexOf('"') < 0 || text.lines().count() == parsed.size();
        return new Piece<>(
                parsed.stream()
                        .map(cells -> prepare.of(cells, unbroken ? 1 : linesOf(cells)))
                        .toList(),
                stop);
    }

    /** A quoted field may hold line breaks. */
    static long linesOf(List<String> texts) {
        long lines = 1;
        for (String text : texts) {
            char end = text.indexOf('\n') < 0 ? '\r' : '\n';
            for (int at = text.indexOf(end); at >= 0; at = text.indexOf(end, at + 1)) {
                lines++;
            }
        }
        return lines;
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
