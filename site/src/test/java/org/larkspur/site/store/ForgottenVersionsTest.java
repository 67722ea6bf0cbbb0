package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.codec.NumberedVersion;

class ForgottenVersionsTest {
    private static final int REMEMBERED = 12;

    @TempDir
    Path folder;

    /** Each number says how many tables ago a dataset was as in that version, or is -1 if it came later. */
    @ParameterizedTest
    @CsvSource({
        "11, true",
        "12, false",
        "3 0 11 7, true",
        "2 -1, true",
        "3 3 3 3 3 3 3 3 3 2, true",
        "1 1 1 1 1 12, false"
    })
    void aVersionIsKnownByItsRememberedTables(String tablesAgo, boolean known) throws IOException {
        Secret secret = new Secret(Files.write(folder.resolve("own.key"), new byte[32]));
        String[] ages = tablesAgo.split(" ", -1);
        List<Publication.Part> then = IntStream.range(0, ages.length)
                .filter(dataset -> !ages[dataset].equals("-1"))
                .mapToObj(dataset -> table(dataset, Integer.parseInt(ages[dataset])))
                .toList();
        List<Publication.Part> remembered = IntStream.range(0, ages.length * REMEMBERED)
                .mapToObj(each -> table(each / REMEMBERED, each % REMEMBERED))
                .toList();
        NumberedVersion seen = new NumberedVersion(
                0,
                Publication.of(then, secret).version(),
                then.stream().collect(Collectors.toMap(part -> part.dataset().name(), _ -> 100L)));

        assertThat(ForgottenVersions.include(seen, remembered, secret)).isEqualTo(known);
    }

    private static Publication.Part table(int dataset, int age) {
        return new Publication.Part(
                new DatasetName("d" + dataset), new TableId("%032x%032x".formatted(dataset, age)), "", Map.of());
    }
}
