package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;

/**
 * Takes the connections on which followers relay analysts' requests. Each begins with HTTP's {@code CONNECT}, and leads to
 * this coordinator's own API whatever host it names.
 */
@FunctionalInterface
public interface RelayedCallers {
    /** Of {@code CONNECT}. No TLS handshake begins with it. */
    int FIRST_BYTE = 'C';

    RelayedCallers NONE = SocketChannel::close;

    /** The channel is the callee's to close. */
    void adopt(SocketChannel channel) throws IOException;

    /** Reads the rest of the {@code CONNECT} request, and accepts it. */
    static void greet(Socket plain) throws IOException {
        InputStream in = plain.getInputStream();
        int blankLine = 0x0d0a0d0a;
        int longest = 1024;
        for (int last = 0, count = 0; last != blankLine; count++) {
            int next = in.read();
            if (next < 0 || count == longest) {
                throw new IOException("not a request to connect");
            }
            last = last << Byte.SIZE | next;
        }
        plain.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    }
}
