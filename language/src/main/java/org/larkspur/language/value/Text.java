package org.larkspur.language.value;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.larkspur.language.PrintedLine;

/** A string. */
public record Text(Lazy<String> characters) implements Value {
    public static Text of(String text) {
        return new Text(Lazy.known(text));
    }

    /** Makes a string of pieces, and has them afterwards. */
    static final class Recipe implements Supplier<String> {
        private final Supplier<List<PrintedLine.Piece>> make;
        private List<PrintedLine.Piece> made = List.of();

        Recipe(Supplier<List<PrintedLine.Piece>> make) {
            this.make = make;
        }

        @Override
        public String get() {
            made = make.get();
            return PrintedLine.textOf(made);
        }

        /** None unless there is a number among them, since the string itself has all the rest. */
        List<PrintedLine.Piece> pieces() {
            return made.stream().anyMatch(PrintedLine.Figure.class::isInstance) ? made : List.of();
        }
    }

    /** Once it is known. */
    public List<PrintedLine.Piece> pieces() {
        return characters.pieces.isEmpty() ? List.of(new PrintedLine.Words(characters.get())) : characters.pieces;
    }

    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        visitor.accept(characters);
    }

    @Override
    public String description() {
        return "a string";
    }
}
