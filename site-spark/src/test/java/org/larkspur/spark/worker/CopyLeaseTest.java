package org.larkspur.spark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyLeaseTest {
    private static final long TERM = CopyLease.TERM.toNanos();

    @TempDir
    Path state;

    @Test
    void rowsLastForOneTermAfterTheGatewayLastConfirmedThem() throws IOException {
        List<Path> rows = rows();
        CopyLease lease = new CopyLease(state, 0);
        for (long now = 0; now <= 3 * TERM; now += TERM) {
            CopyLease.renew(state);
            lease.deleteIfExpired(now);
        }
        lease.deleteIfExpired(4 * TERM - 1);
        assertThat(rows).allMatch(Files::exists);

        lease.deleteIfExpired(4 * TERM);
        assertThat(rows).noneMatch(Files::exists);
    }

    @Test
    void aWorkerThatNeverFindsItsGatewayDeletesWhatItHadBefore() throws IOException {
        List<Path> rows = rows();
        CopyLease lease = new CopyLease(state, 7);
        lease.deleteIfExpired(TERM);
        assertThat(rows).allMatch(Files::exists);

        lease.deleteIfExpired(TERM + 7);
        assertThat(rows).noneMatch(Files::exists);
    }

    private List<Path> rows() throws IOException {
        return List.of(
                Files.createFile(
                        Files.createDirectories(CopyLease.tablesIn(state)).resolve("a.blocks")),
                Files.createFile(
                        Files.createDirectories(CopyLease.spillIn(state)).resolve("b")));
    }
}
