package org.larkspur.site.boundary;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;

/** Which scripts the site's policy admitted when it served a job, from the weakest assurance to the strongest. */
public enum ScriptPolicy {
    ANY("any script"),
    /** The line is an earlier release's, or tells nothing of any row. */
    NOT_RECORDED("not recorded"),
    APPROVED("approved scripts");

    private final String words;

    ScriptPolicy(String words) {
        this.words = words;
    }

    static ScriptPolicy of(JsonNode line) {
        return Arrays.stream(values())
                .filter(policy -> policy.words.equals(line.path("policy").asText()))
                .findAny()
                .orElse(NOT_RECORDED);
    }

    ScriptPolicy weaker(ScriptPolicy other) {
        return compareTo(other) <= 0 ? this : other;
    }

    @JsonValue
    @Override
    public String toString() {
        return words;
    }
}
