package org.larkspur.language.value;

import java.util.function.Consumer;

/** A string. */
public record Text(Lazy<String> characters) implements Value {
    public static Text of(String text) {
        return new Text(Lazy.known(text));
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
