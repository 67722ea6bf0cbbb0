package org.larkspur.spark.wire;

import java.io.IOException;

/** The gateway, as a worker calls on it. A call is a packed {@link GatewayCall}. */
public interface GatewayEndpoint {
    byte[] answer(byte[] call) throws IOException;
}
