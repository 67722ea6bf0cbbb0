package org.larkspur.protocol.link;

import com.google.protobuf.ByteString;
import java.util.Optional;

/** One connection. Messages arrive in order, and none is lost unless the link ends. Safe for any thread. */
public interface Link {
    /** Never blocks, and never calls a listener. A link whose peer falls too far behind closes itself. */
    void send(ByteString message);

    /** The bytes that wait to be sent. */
    long backlog();

    /** Drops what is not yet sent. */
    void close();

    /** Given its messages by one thread at a time. At a coordinator that serves other links too, and must not be kept waiting. */
    interface Listener {
        /** Throwing closes the link. */
        void received(ByteString message);

        /**
         * What a site's link calls in its place, in order, and before it has handled the earlier messages.
         *
         * @return what is left to do. That is run on the same thread, in order, when no message waits to be read
         */
        default Optional<Runnable> read(ByteString message) {
            return Optional.of(() -> received(message));
        }

        /** Some bytes have come, perhaps only part of a message: a long one on a slow link is not silence. It must not block. */
        default void bytesArrived() {}

        /** Called once, whichever end closed it, and also if it never came up. */
        void closed();
    }
}
