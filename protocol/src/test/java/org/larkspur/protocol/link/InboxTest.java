package org.larkspur.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A message that begins with "!" is handled as it is read, and any other later. */
class InboxTest {
    private final Queue<Runnable> thread = new ArrayDeque<>();
    private final List<String> events = new ArrayList<>();
    private final Map<String, Runnable> meanwhile = new HashMap<>();
    private final Inbox inbox = new Inbox(thread::add, this::read, () -> events.add("ask"));

    @Test
    void anUrgentMessageWaitsOnlyForTheWorkInHand() {
        meanwhile.put("a", () -> add("d", "!mean"));
        add("a", "b", "c");
        thread.remove().run();

        assertThat(events).containsExactly("ask", "a", "ask", "!mean", "b", "c", "d");
        assertThat(thread).isEmpty();
        add("e");
        thread.remove().run();
        assertThat(events).endsWith("e");
    }

    @Test
    void aFullInboxAsksForNoFrameUntilWorkIsDone() {
        String half = " ".repeat(Inbox.FULL_BYTES / 2);
        add("a" + half, "b" + half, "c" + half);
        assertThat(events).isEmpty();

        thread.remove().run();
        assertThat(events).containsExactly("a", "b", "ask", "c");
    }

    private void add(String... messages) {
        inbox.add(Stream.of(messages).map(ByteString::copyFromUtf8).toList());
    }

    private Optional<Runnable> read(ByteString message) {
        String name = message.toStringUtf8().strip();
        Runnable work = () -> {
            events.add(name);
            meanwhile.getOrDefault(name, () -> {}).run();
        };
        if (name.startsWith("!")) {
            work.run();
            return Optional.empty();
        }
        return Optional.of(work);
    }
}
