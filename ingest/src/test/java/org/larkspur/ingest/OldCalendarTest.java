package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.ingest.Export.write;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Dates;

/** Spark and Hive may store a date before 1582 as the day that had its name in the Julian calendar. */
class OldCalendarTest {
    private static final String LEGACY = "'org.apache.spark.version': '3.5.1', 'org.apache.spark.legacyDateTime': ''";
    private static final String STORED_DATES =
            "SELECT DATE '1970-01-01' + unnest([-719164, -354280, -141428, -141427, 19753, NULL]) closed";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                LEGACY,
                "'org.apache.spark.version': '2.4.8'",
                "'org.apache.spark.sql.parquet.row.metadata': '{}'",
                "'writer.date.proleptic': 'false'"
            })
    void aDateIsTheOneThatItsWriterMeant(String notes) throws Exception {
        assertThat(read(STORED_DATES, notes))
                .containsExactly(
                        Dates.parse("0001-01-01"),
                        Dates.parse("1000-01-01"),
                        Dates.parse("1582-10-04"),
                        Dates.parse("1582-10-15"),
                        19753.0,
                        Double.NaN);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'org.apache.spark.version': '3.0.0'",
                "'org.apache.spark.version': '10.1.0', 'org.apache.spark.legacyINT96': ''",
                "'writer.date.proleptic': 'true'"
            })
    void otherDatesStayAsTheyAre(String notes) throws Exception {
        assertThat(read(STORED_DATES, notes)).startsWith(-719164.0, -354280.0, -141428.0);
    }

    @Test
    void aMarkForAGapIsFound() throws Exception {
        write(folder.resolve("loans.format.json"), "{\"missing\": [\"0001-01-01\"]}");
        assertThat(read(STORED_DATES, LEGACY)).startsWith(Double.NaN, Dates.parse("1000-01-01"));
        assertThat(read("SELECT to_timestamp(-719164 * 864e2) closed", LEGACY)).containsExactly(Double.NaN);
    }

    /** Each is a midnight in its zone. Before 1900 the old classes knew no local mean time, such as Berlin's +00:53:28. */
    @ParameterizedTest
    @CsvSource({
        "UTC, -62135769600, 0001-01-01T00:00:00Z",
        "Europe/Berlin, -30609795600, 0999-12-31T23:06:32Z",
        "Europe/Berlin, -3786829200, 1849-12-31T23:06:32Z",
        "Europe/Berlin, 1706655600, 2024-01-30T23:00:00Z"
    })
    void aTimeIsConvertedInItsWritersZone(String zone, long seconds, String meant) throws Exception {
        assertThat(read(
                        "SELECT to_timestamp(%d) closed".formatted(seconds),
                        LEGACY + ", 'org.apache.spark.timeZone': '" + zone + "'"))
                .containsExactly(Dates.parse(meant));
    }

    @ParameterizedTest
    @ValueSource(strings = {"GMT+8:00", "+8:00", "+08:0", "UTC+8:0", "GMT+8", "Etc/GMT-8"})
    void anOffsetMayHaveSingleDigitsAsInSpark(String zone) throws Exception {
        assertThat(read(
                        "SELECT to_timestamp(-62135769600 - 8 * 3600) closed",
                        LEGACY + ", 'org.apache.spark.timeZone': '" + zone + "'"))
                .containsExactly(Dates.parse("0001-01-01T00:00:00+08:00"));
    }

    @Test
    void aTimeWithoutAZoneWasNeverInTheOldCalendar() throws Exception {
        assertThat(read("SELECT TIMESTAMP '0001-01-01' closed", LEGACY)).containsExactly(Dates.parse("0001-01-01"));
    }

    @Test
    void aZoneThatIsNoneIsDamage() {
        assertThatThrownBy(() -> read(STORED_DATES, LEGACY + ", 'org.apache.spark.timeZone': 'Nowhere'"))
                .hasMessageContaining("it is damaged");
    }

    @ParameterizedTest
    @CsvSource({"3.0.1, , 0001-01-01", "3.5.1, legacyINT96, 0001-01-01", "3.5.1, legacyDateTime, 0000-12-30"})
    void timesOf96BitsHaveANoteOfTheirOwn(String version, String note, String meant) {
        OldCalendar calendar =
                new OldCalendar(Map.of("org.apache.spark.version", version, "org.apache.spark." + note, ""));
        assertThat(calendar.conversionOf(OldCalendar.Stored.INT96).applyAsDouble(-719164))
                .isEqualTo(LocalDate.parse(meant).toEpochDay());
    }

    private List<Double> read(String query, String notes) throws Exception {
        Export.parquet(folder.resolve("loans.parquet"), query, ", KV_METADATA {" + notes + "}");
        return Export.drafted(folder).column(0);
    }
}
