package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Matrix;

class AnswerFileTest {
    @TempDir
    private Path folder;

    @Test
    void answersComeBackToTheBitAndLeaveNoFile() {
        Matrix row = Matrix.row(0.1, -0.0, Double.NaN);
        Matrix column = Matrix.column(Double.MIN_VALUE, 7);
        try (AnswerFile file = new AnswerFile(folder, 0)) {
            Supplier<Matrix> first = file.put(row).orElseThrow();
            assertThat(file.put(column).orElseThrow().get()).isEqualTo(column);
            assertThat(first.get()).isEqualTo(row);
            file.clear();
            assertThat(file.put(column).orElseThrow().get()).isEqualTo(column);
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aFullDiskOrAMissingFolderTakesNothing() {
        try (AnswerFile full = new AnswerFile(folder, Long.MAX_VALUE);
                AnswerFile missing = new AnswerFile(folder.resolve("missing"), 0)) {
            assertThat(full.put(Matrix.row(1))).isEmpty();
            assertThat(missing.put(Matrix.row(1))).isEmpty();
        }
    }
}
