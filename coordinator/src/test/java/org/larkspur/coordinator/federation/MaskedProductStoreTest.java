package org.larkspur.coordinator.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;

class MaskedProductStoreTest {
    private static final long ROOM_FOR_TWO = 2000;

    private final Map<String, byte[]> ledger = new HashMap<>();
    private final SiteRegister register = new SiteRegister() {
        @Override
        public Map<String, byte[]> withPrefix(String prefix) {
            return Map.copyOf(ledger);
        }

        @Override
        public CompletableFuture<Void> put(String key, byte[] value) {
            ledger.put(key, value);
            return CompletableFuture.completedFuture(null);
        }
    };

    @Test
    void theNextLeaderFindsWhatWasUsedLastAndTheLedgerDoesNotGrow() {
        MaskedProductStore shelf = new MaskedProductStore(register, ROOM_FOR_TWO);
        for (int number = 0; number < 10; number++) {
            shelf.put(name(number), table(number)).join();
            assertThat(shelf.find(name(0))).contains(table(0));
        }

        MaskedProductStore next = new MaskedProductStore(register, ROOM_FOR_TWO);
        next.load();
        assertThat(next.find(name(0))).contains(table(0));
        assertThat(next.find(name(9))).contains(table(9));
        assertThat(next.find(name(8))).isEmpty();
        assertThat(ledger).hasSize(2);
    }

    private static Lineage name(int number) {
        return Lineage.of("product").add(number).build();
    }

    private static MomentTable table(int number) {
        return new MomentTable(Matrix.filled(1, 19, 0), Matrix.filled(1, 3, 1), Matrix.filled(20, 4, number));
    }
}
