package org.larkspur.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignInTest {
    private static final String ID_TOKEN = "eyJhbGciOiJub25lIn0.e30.";

    @Test
    void aPollThatFailsDoesNotEndTheSignIn(@TempDir Path folder) throws IOException, InterruptedException {
        HttpServer provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String issuer = "http://localhost:" + provider.getAddress().getPort();
        AtomicInteger polls = new AtomicInteger();
        provider.createContext("/.well-known", http -> reply(http, 200, """
                {'issuer': '@', 'jwks_uri': '@/keys', 'subject_types_supported': ['public'],
                 'token_endpoint': '@/token', 'device_authorization_endpoint': '@/device'}""".replace("@", issuer)));
        provider.createContext("/device", http -> reply(http, 200, """
                {'device_code': 'd', 'user_code': 'ABCD', 'verification_uri': '@', 'expires_in': 600, 'interval': 1}""".replace("@", issuer)));
        provider.createContext(
                "/token", http -> reply(http, polls.incrementAndGet() == 1 ? 503 : 200, """
                {'access_token': 'a', 'token_type': 'Bearer', 'id_token': '@'}""".replace("@", ID_TOKEN)));
        provider.start();
        List<URI> api = List.of(URI.create("https://localhost:1"));
        Path file = folder.resolve("sign-in.json");
        try {
            SignIn.perform(issuer, "larkspur", api, file, _ -> {});
        } finally {
            provider.stop(0);
        }
        assertThat(SignIn.savedFor(api, file).orElseThrow().token()).isEqualTo(ID_TOKEN);
    }

    private static void reply(HttpExchange http, int status, String json) throws IOException {
        try (http) {
            byte[] body = json.replace('\'', '"').getBytes(UTF_8);
            http.getResponseHeaders().add("Content-Type", "application/json");
            http.sendResponseHeaders(status, body.length);
            http.getResponseBody().write(body);
        }
    }
}
