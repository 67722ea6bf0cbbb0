package org.larkspur.spark.wire;

import java.io.IOException;

/** The gateway, as a worker calls on it. A call is a packed {@link Call}. */
public interface Desk {
    byte[] answer(byte[] call) throws IOException;
}
