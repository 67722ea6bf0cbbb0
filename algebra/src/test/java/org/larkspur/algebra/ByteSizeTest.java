package org.larkspur.algebra;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ByteSizeTest {
    @ParameterizedTest
    @CsvSource({"64MiB, 67108864", "64m, 67108864", "2GB, 2000000000", "1.5 KiB, 1536", "4096, 4096", "7B, 7"})
    void readsSizes(String text, long bytes) {
        assertThat(ByteSize.parse(text).bytes()).isEqualTo(bytes);
    }

    @ParameterizedTest
    @CsvSource({"0, 0 B", "999, 999 B", "13500000, 13.5 MB"})
    void writesSizes(long bytes, String text) {
        assertThat(new ByteSize(bytes)).hasToString(text);
    }

    @Test
    void refusesWhatIsNoSize() {
        assertThatThrownBy(() -> ByteSize.parse("-1MiB")).hasMessageContaining("64MiB");
    }
}
