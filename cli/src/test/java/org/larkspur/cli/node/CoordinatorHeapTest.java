package org.larkspur.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CoordinatorHeapTest {
    private static final long GIB = 1L << 30;

    /** How long a pause takes depends on the machine. Whether it empties the heap by copying what lives does not. */
    @Test
    void garbageIsCollectedWhileTheCoordinatorRuns(@TempDir Path folder) throws Exception {
        assumeTrue(CoordinatorHeap.hasShenandoah());
        Path log = folder.resolve("output");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(CoordinatorHeap.flags(128 * GIB, 4, List.of("-Xms32m", "-Xmx128m", "-Xlog:gc")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Load.class.getName()));

        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(process.waitFor()).as(Files.readString(log)).isZero();
        } finally {
            process.destroyForcibly();
        }

        assertThat(Files.readString(log)).doesNotContainPattern("Pause .*M->").contains("softly held: true");
    }

    @Test
    void aHeapThatTheOperatorShrinksIsNotCollectedWithoutRest() {
        assumeTrue(CoordinatorHeap.hasShenandoah());

        assertThat(CoordinatorHeap.flags(128 * GIB, 4, List.of())).contains("-XX:ShenandoahAllocationThreshold=4");
        assertThat(CoordinatorHeap.flags(128 * GIB, 4, List.of("-Xmx8G", "-Xmx1g")))
                .contains("-XX:ShenandoahAllocationThreshold=25");
    }

    @Test
    void moreCoresAllocateMoreBetweenCollections() {
        assumeTrue(CoordinatorHeap.hasShenandoah());
        assertThat(CoordinatorHeap.flags(128 * GIB, 32, List.of())).contains("-XX:ShenandoahAllocationThreshold=12");
    }

    /** Allocates half of the heap, which is too little to outrun a collector, and waits for a collection. */
    static final class Load {
        private Load() {}

        public static void main(String[] arguments) throws InterruptedException {
            SoftReference<Object> soft = new SoftReference<>(new Object());
            WeakReference<Object> weak = new WeakReference<>(new Object());
            double[][] live = new double[1024][];
            for (int each = 0; each < 8 * live.length; each++) {
                live[each % live.length] = new double[1024];
            }
            while (!weak.refersTo(null)) {
                Thread.sleep(10);
            }
            System.out.println("softly held: " + !soft.refersTo(null));
        }
    }
}
