package org.larkspur.coordinator.api;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.larkspur.algebra.id.AnalystId;

/**
 * What a file of tokens says. It has a line for each token: its SHA-256 in hexadecimal, a space and the analyst's name, and
 * then perhaps a space and the time at which it expires.
 *
 * @param grants by the token's hash
 * @param faultyLines the numbers of those that let nobody in. Their text is never shown, since it may be a token itself
 */
public record IssuedTokens(Map<String, Grant> grants, List<Integer> faultyLines) {
    private static final Pattern HASH = Pattern.compile("\\p{XDigit}{64}");

    private static final String BYTE_ORDER_MARK = "\uFEFF";

    public record Grant(AnalystId analyst, Instant expiry) {}

    public static IssuedTokens read(Path file) throws IOException {
        try {
            return parse(
                    Files.readString(file).replace(BYTE_ORDER_MARK, "").lines().toList());
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is not text in UTF-8", e);
        }
    }

    private static IssuedTokens parse(List<String> lines) {
        Map<String, Grant> grants = new HashMap<>();
        List<Integer> faulty = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            String[] fields = line.split("\\s+", 3);
            try {
                // Even under a damaged hash, so that the name does not fall to a provider's user.
                grants.put(
                        fields[0].toLowerCase(Locale.ROOT),
                        new Grant(
                                new AnalystId(fields.length > 1 ? fields[1] : ""),
                                fields.length > 2 ? Instant.parse(fields[2]) : Instant.MAX));
                if (!HASH.matcher(fields[0]).matches()) {
                    faulty.add(i + 1);
                }
            } catch (IllegalArgumentException | DateTimeParseException _) {
                faulty.add(i + 1);
            }
        }
        return new IssuedTokens(grants, faulty);
    }

    /** For a file that has faulty lines. */
    public String faultsOf(Path file) {
        return "line %d of %s%s lets nobody in: it must be a token's SHA-256, a name, and perhaps a time such as 2030-01-31T00:00:00Z"
                .formatted(
                        faultyLines.getFirst(),
                        file,
                        faultyLines.size() > 1 ? ", like " + (faultyLines.size() - 1) + " more," : "");
    }
}
