package org.larkspur.site;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * As much of an HTTP request as the operator's pages need.
 *
 * @param page a method and a path, such as {@code GET /health}
 * @param isLocal whether it comes from this machine
 */
public record PageRequest(String page, String authorization, String body, boolean isLocal) {
    static final int MAX_HEAD_BYTES = 16 << 10;

    private static final int MAX_BODY_BYTES = 4096;

    static PageRequest read(Socket caller) throws IOException {
        InputStream in = new BufferedInputStream(caller.getInputStream());
        List<String> lines = headOf(in).replaceFirst("^\n", "").lines().toList();
        Map<String, String> headers = new HashMap<>();
        for (String line : lines.subList(1, lines.size())) {
            String[] header = line.split(":", 2);
            if (header.length == 2) {
                headers.putIfAbsent(header[0].toLowerCase(Locale.ROOT), header[1].strip());
            }
        }
        String[] words = lines.getFirst().split(" ", 3);
        if (words.length < 3) {
            throw new ProtocolException("not an HTTP request");
        }
        InetAddress from = caller.getInetAddress();
        try {
            int length = Math.clamp(Long.parseLong(headers.getOrDefault("content-length", "0")), 0, MAX_BODY_BYTES);
            return new PageRequest(
                    words[0] + " " + URI.create(words[1]).getPath(),
                    headers.getOrDefault("authorization", ""),
                    new String(in.readNBytes(length), UTF_8),
                    from.isLoopbackAddress() || from.equals(caller.getLocalAddress()));
        } catch (IllegalArgumentException _) {
            throw new ProtocolException("the request's path or length is malformed");
        }
    }

    private static String headOf(InputStream in) throws IOException {
        byte[] head = new byte[MAX_HEAD_BYTES];
        int length = 0;
        for (int read = 0; length < 2 || head[length - 1] != '\n' || head[length - 2] != '\n'; read++) {
            int next = read < MAX_HEAD_BYTES ? in.read() : -1;
            if (next < 0) {
                throw new ProtocolException("the request's head does not end");
            }
            if (next != '\r') {
                head[length++] = (byte) next;
            }
        }
        return new String(head, 0, length, ISO_8859_1);
    }
}
