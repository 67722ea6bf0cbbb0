package org.larkspur.site.boundary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.larkspur.algebra.Checksum;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;

/**
 * A line of the log and its place in the chain. The next line's {@code prev} vouches for it. The last line has no next,
 * so each also ends in a {@code crc} of its own.
 *
 * @param bytes without the newline
 */
record Line(byte[] bytes, String prev, LogHead head) {
    private static final Pattern OPENING = Pattern.compile("\\{\"seq\":(\\d{1,18}),");
    private static final Pattern GROUP = Pattern.compile(",\"group\":(\\d{1,18}),\"prev\":");
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);
    private static final int OPENING_BYTES = 26;
    private static final int CRC_BYTES = ",\"crc\":\"01234567\"}".length();
    private static final int PREV_BYTES = LogHead.START.hash().length();

    /** All that a line says of its release. This part needs no place in the chain, so callers can write it at once. */
    static String describe(Release release) {
        StringBuilder json = new StringBuilder(400);
        text(
                json,
                "kind",
                switch (release.kind()) {
                    case AGGREGATE -> "aggregate";
                    case CONTROL -> "control";
                    case MASKED -> "masked";
                    case BORROWERS -> "borrowers";
                });
        text(json, "what", release.what());
        text(json, "to", release.to());
        if (release.purpose().isPresent()) {
            Purpose purpose = release.purpose().get();
            Stamp stamp = purpose.stamp();
            text(json, "analyst", purpose.analyst().name());
            text(json, "job", stamp.attempt().job().name());
            json.append(",\"attempt\":").append(stamp.attempt().number());
            json.append(",\"step\":").append(stamp.step());
            json.append(",\"try\":").append(stamp.tryNumber());
            text(json, "version", purpose.version().name());
            if (purpose.policy() != ScriptPolicy.NOT_RECORDED) {
                text(json, "policy", purpose.policy().toString());
            }
        } else {
            json.append(",\"analyst\":null,\"job\":null,\"attempt\":null,\"step\":null,\"try\":null,\"version\":null");
        }
        release.fragment()
                .ifPresentOrElse(
                        fragment -> text(json, "fragment", fragment.toString()),
                        () -> json.append(",\"fragment\":null"));
        json.append(",\"cells\":").append(release.cells()).append(",\"min_rows\":");
        release.minRows().ifPresentOrElse(json::append, () -> json.append("null"));
        json.append(",\"bytes\":").append(release.payload().length);
        text(json, "sha256", Sha256.hex(release.payload()));
        return json.toString();
    }

    /** Continues the description of a line that opens a script. */
    static String describe(OpenedScript script, boolean withText) {
        StringBuilder json = new StringBuilder();
        text(json, "script", script.subject().scriptSha256());
        String args = script.subject().args().entrySet().stream()
                .map(argument -> quoted(argument.getKey()) + ":" + quoted(argument.getValue()))
                .collect(Collectors.joining(",", "{", "}"));
        json.append(",\"args\":").append(args);
        json.append(script.sites().stream()
                .map(site -> quoted(site.name()))
                .collect(Collectors.joining(",", ",\"sites\":[", "]")));
        script.repeats().ifPresent(job -> text(json, "repeats", job.name()));
        if (withText) {
            json.append(",\"script_text\":").append(quoted(script.text()));
        }
        return json.toString();
    }

    /** In ASCII, so that no reader takes a character of an analyst's for the end of a line. */
    private static String quoted(String value) {
        StringBuilder json = new StringBuilder("\"");
        for (char c : JsonStringEncoder.getInstance().quoteAsString(value)) {
            if (c <= '~') {
                json.append(c);
            } else {
                json.append("\\u").append(HexFormat.of().toHexDigits(c));
            }
        }
        return json.append('"').toString();
    }

    static String describeLoss(String reason) {
        StringBuilder json = new StringBuilder(describe(Release.control("nobody", RecordedLoss.WHAT, new byte[0])));
        text(json, "reason", reason);
        return json.toString();
    }

    /** Ends the description of each line that is written and synced together with this first one. */
    static String describeGroup(long firstSeq) {
        return ",\"group\":" + firstSeq;
    }

    static String time(Instant instant) {
        return TIME.format(instant);
    }

    static Line after(LogHead head, String time, SiteId site, String description) {
        long seq = head.seq() + 1;
        byte[] body = ("{\"seq\":" + seq + ",\"time\":\"" + time + "\",\"site\":\"" + site.name() + "\"" + description
                        + ",\"prev\":\"" + head.hash() + "\"")
                .getBytes(UTF_8);
        byte[] bytes = Arrays.copyOf(body, body.length + CRC_BYTES);
        System.arraycopy(closing(body, body.length), 0, bytes, body.length, CRC_BYTES);
        return new Line(bytes, head.hash(), new LogHead(seq, Sha256.hex(bytes)));
    }

    /** Empty if the bytes are not a line as it was written. */
    static Optional<Line> read(byte[] bytes) {
        int body = bytes.length - CRC_BYTES;
        if (body < OPENING_BYTES + PREV_BYTES
                || !Arrays.equals(bytes, body, bytes.length, closing(bytes, body), 0, CRC_BYTES)) {
            return Optional.empty();
        }
        Matcher opening = OPENING.matcher(new String(bytes, 0, OPENING_BYTES, ISO_8859_1));
        if (!opening.lookingAt()) {
            return Optional.empty();
        }
        String prev = new String(bytes, body - 1 - PREV_BYTES, PREV_BYTES, ISO_8859_1);
        return Optional.of(new Line(bytes, prev, new LogHead(Long.parseLong(opening.group(1)), Sha256.hex(bytes))));
    }

    /** All lines before this number had been synced when this one was written. Earlier releases did not say. */
    long firstOfGroup() {
        Matcher group = GROUP.matcher(new String(bytes, ISO_8859_1));
        return group.find() ? Long.parseLong(group.group(1)) : head.seq();
    }

    boolean follows(LogHead before) {
        return head.seq() == before.seq() + 1 && prev.equals(before.hash());
    }

    private static byte[] closing(byte[] body, int length) {
        int crc = Checksum.of(ByteBuffer.wrap(body, 0, length));
        return (",\"crc\":\"" + HexFormat.of().toHexDigits(crc) + "\"}").getBytes(ISO_8859_1);
    }

    private static void text(StringBuilder json, String name, String value) {
        json.append(",\"").append(name).append("\":\"");
        JsonStringEncoder.getInstance().quoteAsString(value, json);
        json.append('"');
    }
}
