package org.larkspur.site.policy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How much of a lender's borrowers a partner may learn. */
public enum Sharing {
    /** All of them. */
    OPEN,
    /** Only those whom it knows already. */
    PRIVATE;

    @JsonCreator
    static Sharing of(String name) {
        return switch (name) {
            case "open" -> OPEN;
            case "private" -> PRIVATE;
            default ->
                throw new IllegalArgumentException(
                        "\"shares_borrowers_with\" takes \"open\" or \"private\" for each partner, and not \"" + name
                                + "\"");
        };
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
