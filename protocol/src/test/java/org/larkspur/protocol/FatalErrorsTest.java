package org.larkspur.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.protocol.link.Scheduler;

class FatalErrorsTest {
    @ParameterizedTest
    @CsvSource({
        "platform, error, 70",
        "essential, exception, 70",
        "timer, error, 70",
        "stuck, error, 70",
        "lingering, error, 70",
        "platform, exception, 0",
        "virtual, error, 0"
    })
    void aNodeEndsWithAThreadThatItNeeds(String thread, String cause, int status) throws Exception {
        String java = ProcessHandle.current().info().command().orElseThrow();
        Process node = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Node.class.getName(), thread, cause)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(node.waitFor()).isEqualTo(status);
    }

    static final class Node {
        private Node() {}

        public static void main(String[] args) throws InterruptedException {
            FatalErrors.install();
            Runnable failing = () -> {
                if (args[1].equals("error")) {
                    throw new StackOverflowError();
                }
                throw new IllegalStateException();
            };
            switch (args[0]) {
                case "platform" -> Thread.ofPlatform().start(failing).join();
                case "virtual" -> Thread.ofVirtual().start(failing).join();
                case "stuck" ->
                    FatalErrors.unlessDoneWithin(Duration.ofSeconds(1), new Semaphore(0)::acquireUninterruptibly);
                case "lingering" -> {
                    FatalErrors.lingerOnAFullHeap(Duration.ofMillis(100));
                    Thread.ofPlatform()
                            .start(() -> {
                                throw new OutOfMemoryError();
                            })
                            .join();
                }
                case "essential" ->
                    FatalErrors.essential("needed").start(failing).join();
                default -> {
                    Scheduler.system().every(Duration.ofMillis(1), failing);
                    Thread.sleep(Duration.ofMinutes(1));
                }
            }
        }
    }
}
