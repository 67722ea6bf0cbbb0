package org.larkspur.ingest;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/** What Arrow, pandas and Spark note in a Parquet file because its own types cannot say it: durations and periods. */
final class FrameMetadata {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();
    private static final long SECONDS_A_DAY = 86_400;

    /**
     * What a column of 64-bit integers stands for.
     *
     * @param expression in SQL, with @ for the column. Null if there is none
     * @param type of its result
     */
    record Meaning(String expression, String type) {
        boolean isDuration() {
            return type.equals("DOUBLE");
        }
    }

    private final Map<String, Meaning> meanings = new HashMap<>();
    private final Set<String> timedeltas = new HashSet<>();
    private final Set<String> years = new HashSet<>();
    private final OldCalendar calendar;

    FrameMetadata(Statement statement, String literal) throws SQLException, ImportException {
        try (ResultSet notes = statement.executeQuery("SELECT decode(key), decode(value) FROM parquet_kv_metadata("
                + literal + ") WHERE key IN ('ARROW:schema', 'pandas', 'org.apache.spark.sql.parquet.row.metadata')")) {
            while (notes.next()) {
                if (notes.getString(1).equals("pandas")) {
                    readPandas(JSON.readTree(notes.getString(2)));
                } else if (notes.getString(1).startsWith("org.apache.spark")) {
                    readSpark(JSON.readTree(notes.getString(2)));
                } else {
                    readArrow(ByteBuffer.wrap(Base64.getMimeDecoder().decode(notes.getString(2)))
                            .order(ByteOrder.LITTLE_ENDIAN));
                }
            }
            calendar = new OldCalendar(notesOfWriter(statement, literal));
        } catch (IOException | RuntimeException _) {
            throw new ImportException("it is damaged where Arrow, pandas or Spark noted its columns' types");
        }
    }

    private static Map<String, String> notesOfWriter(Statement statement, String literal) throws SQLException {
        Map<String, String> found = new HashMap<>();
        try (ResultSet notes = statement.executeQuery("SELECT key::VARCHAR, value::VARCHAR FROM parquet_kv_metadata("
                + literal + ") WHERE key::VARCHAR SIMILAR TO '(org.apache.spark|writer).*'")) {
            while (notes.next()) {
                found.put(notes.getString(1), notes.getString(2));
            }
        }
        return found;
    }

    OldCalendar calendar() {
        return calendar;
    }

    Optional<Meaning> meaningOf(String column) {
        return Optional.ofNullable(meanings.get(column));
    }

    /** What a column of this stored type has that cannot be read, and what to do. */
    Optional<String> obstacleIn(String column, String type) {
        if (type.equals("TIME") && timedeltas.contains(column)) {
            return Optional.of("durations stored as times of day, as fastparquet writes them. Write it with pyarrow");
        }
        return Optional.of("intervals of years, which are stored in months. Write it as a number of either")
                .filter(_ -> type.equals("INTEGER") && years.contains(column));
    }

    private void readPandas(JsonNode notes) {
        for (JsonNode column : notes.path("columns")) {
            if (column.path("numpy_type").asText().startsWith("timedelta64")) {
                timedeltas.add(column.path("field_name").asText());
            }
        }
    }

    /** The message follows its length, which follows a marker unless the writer is old. */
    private void readArrow(ByteBuffer bytes) throws IOException {
        bytes.position(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
        Schema schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
        for (int at = 0; at < schema.fieldsLength(); at++) {
            Field field = schema.fields(at);
            Map<String, String> extension = new HashMap<>();
            for (int entry = 0; entry < field.customMetadataLength(); entry++) {
                extension.put(
                        field.customMetadata(entry).key(),
                        field.customMetadata(entry).value());
            }
            if (field.typeType() == Type.Duration) {
                long ticksASecond = Math.powExact(1000L, ((Duration) field.type(new Duration())).unit());
                meanings.put(field.name(), days(ticksASecond));
            } else if ("pandas.period".equals(extension.get("ARROW:extension:name"))) {
                String frequency = JSON.readTree(extension.get("ARROW:extension:metadata"))
                        .path("freq")
                        .asText();
                meanings.put(field.name(), new Meaning(firstDay(frequency), "DATE"));
            }
        }
    }

    /** Spark stores an interval of days or less in microseconds, and one of years in months. */
    private void readSpark(JsonNode notes) {
        for (JsonNode field : notes.path("fields")) {
            String type = field.path("type").asText();
            if (type.matches("interval (day|hour|minute|second).*")) {
                meanings.putIfAbsent(field.path("name").asText(), days(1_000_000));
            } else if (type.startsWith("interval year")) {
                years.add(field.path("name").asText());
            }
        }
    }

    /** Whole days are taken first, since nanoseconds soon have more digits than a double. */
    private static Meaning days(long ticksASecond) {
        return new Meaning(
                "(@ // DAY + @ % DAY / DAY)".replace("DAY", Long.toString(SECONDS_A_DAY * ticksASecond)), "DOUBLE");
    }

    private static String firstDay(String frequency) {
        String since1970 = switch (frequency) {
            case "D" -> "to_days";
            case "M" -> "to_months";
            case "Q-DEC" -> "to_quarters";
            case "Y-DEC", "A-DEC" -> "to_years";
            default -> null;
        };
        return since1970 == null ? null : "(DATE '1970-01-01' + " + since1970 + "(@::INTEGER))::DATE";
    }
}
