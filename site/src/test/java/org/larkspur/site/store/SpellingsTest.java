package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.RowSource;

/** The book has 2,000 loans, of which every fifth has defaulted. The next export writes that flag otherwise. */
class SpellingsTest {
    private static final IntPredicate DEFAULTED = key -> key < 2000 && key % 5 == 0;

    /** The cells of a default and of any other loan. */
    private record Flag(Column column, double bad, double good) {
        static Flag text(String first, String second, double bad) {
            return new Flag(new Column("bad", Column.Kind.TEXT, List.of(first, second)), bad, 3 - bad);
        }

        RowSource rows(int first, int end, IntPredicate hasDefaulted) {
            return RowSource.of(new Schema(List.of(Column.number("amount"), column)), sink -> {
                for (int key = first; key < end; key++) {
                    sink.accept(key, new double[] {key * 7919 % 100_003, hasDefaulted.test(key) ? bad : good}, 0);
                }
            });
        }
    }

    @TempDir
    Path root;

    static Stream<Arguments> changes() {
        Flag text = Flag.text("bad", "good", 1);
        Flag number = new Flag(Column.number("bad"), 1, 0);
        return Stream.of(true, false)
                .flatMap(isDeclared -> Stream.of(
                                List.of(text, Flag.text("charged off", "current", 1)),
                                List.of(text, Flag.text("current", "defaulted", 2)),
                                List.of(text, Flag.text("defaulted", "good", 1)),
                                List.of(text, Flag.text("bad", "good", 2)),
                                List.of(text, number),
                                List.of(number, Flag.text("no", "yes", 2)),
                                List.of(number, new Flag(Column.number("bad"), 0, 1)),
                                List.of(number, new Flag(new Column("bad", Column.Kind.BOOLEAN, List.of()), 0, 1)),
                                List.of(number, new Flag(Column.number("defaulted"), 1, 0)),
                                List.of(new Flag(Column.number("bad"), Double.NaN, 0), number),
                                List.of(new Flag(Column.number("bad"), 2, 1), number))
                        .map(pair -> Arguments.of(pair.getFirst(), pair.getLast(), isDeclared)));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void oneNewDefaultWaitsAndManyAreServed(Flag before, Flag after, boolean isDeclared) throws IOException {
        try (RollingSite site = start(before, isDeclared)) {
            site.store.publish(Map.of(Disks.LOANS, after.rows(0, 2600, DEFAULTED.or(key -> key == 7))));
            assertThat(site.rowsFor()).isEqualTo(2000);
            assertThat(site.state()).contains("; 'loans' has 1 of ");

            site.store.publish(Map.of(Disks.LOANS, after.rows(0, 2600, DEFAULTED.or(key -> key % 5 == 1))));
            assertThat(site.rowsFor()).isEqualTo(2600);
        }
    }

    @ParameterizedTest
    @MethodSource("changes")
    void theLoansThatLeaveStillCount(Flag before, Flag after, boolean isDeclared) throws IOException {
        try (RollingSite site = start(before, isDeclared)) {
            site.store.publish(Map.of(Disks.LOANS, after.rows(1000, 2600, DEFAULTED)));
            assertThat(site.rowsFor()).isEqualTo(1600);
        }
    }

    private RollingSite start(Flag flag, boolean isDeclared) throws IOException {
        RollingSite site = new RollingSite(new Disks(root), 50);
        site.declaresOutcome = isDeclared;
        return site.start(flag.rows(0, 2000, DEFAULTED));
    }
}
