package org.larkspur.cli.client;

import java.io.IOException;

/** The token that goes with each call. */
public interface Bearer {
    String token();

    /** Called when a coordinator has turned the token away. Returns whether there is now another. */
    default boolean renew() throws IOException {
        return false;
    }
}
