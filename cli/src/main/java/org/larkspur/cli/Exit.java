package org.larkspur.cli;

import java.util.SortedMap;
import java.util.TreeMap;
import org.larkspur.algebra.ErrorCode;

/** How a command ends, for the scripts that call it. */
public enum Exit {
    OK(0, "done"),
    FAILED(1, "failed for another reason than those below"),
    USAGE(2, "the command line is wrong"),
    BAD_SCRIPT(3, "the script is wrong or unsupported"),
    REFUSED(4, "refused: the privacy rules, a site's policy, mismatched keys or an unknown token"),
    UNSTABLE(5, "the tolerance cannot be vouched for"),
    UNAVAILABLE(6, "a site or the coordinators cannot be reached");

    private final int code;
    private final String meaning;

    Exit(int code, String meaning) {
        this.code = code;
        this.meaning = meaning;
    }

    public int code() {
        return code;
    }

    public static SortedMap<String, String> meanings() {
        SortedMap<String, String> meanings = new TreeMap<>();
        for (Exit exit : values()) {
            meanings.put(String.valueOf(exit.code), exit.meaning);
        }
        return meanings;
    }

    static Exit of(ErrorCode error) {
        return switch (error) {
            case SCRIPT_ERROR, UNSUPPORTED -> BAD_SCRIPT;
            case ROW_DATA_RELEASE, TOO_FEW_ROWS, CROSS_SITE_ROWS, KEY_MISMATCH, POLICY_DENIED -> REFUSED;
            case NUMERICALLY_UNSTABLE -> UNSTABLE;
            case SITE_UNREACHABLE, VERSION_UNAVAILABLE -> UNAVAILABLE;
            case LIMIT_EXCEEDED, CANCELLED, INTERNAL -> FAILED;
        };
    }
}
