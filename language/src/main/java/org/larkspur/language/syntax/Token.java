package org.larkspur.language.syntax;

/** @param text for a string, its contents with the escapes resolved */
record Token(Kind kind, String text, int line) {
    enum Kind {
        NAME,
        ARGUMENT,
        NUMBER,
        STRING,
        SYMBOL,
        END
    }

    /** Whether this is the given symbol or word. */
    boolean is(String symbol) {
        return (kind == Kind.SYMBOL || kind == Kind.NAME) && text.equals(symbol);
    }

    @Override
    public String toString() {
        return switch (kind) {
            case END -> "the end of the script";
            case STRING -> "a string";
            case ARGUMENT -> "'$" + text + "'";
            case NAME, NUMBER, SYMBOL -> "'" + text + "'";
        };
    }
}
