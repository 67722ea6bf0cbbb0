package org.larkspur.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.javalin.Javalin;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.coordinator.Analyst;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.testing.KnownIssue;

/** Tokens that a real provider would not give out. {@code test_sign_in.py} signs in at one. */
class TokensTest {
    private static final AnalystId ADA = new AnalystId("ada@bank.example");

    private ECKey key;
    private Javalin provider;
    private String issuer;
    private IdTokens tokens;
    private Coordinators cluster;
    private TokenRegistry issued;

    @BeforeEach
    void start(@TempDir Path folder) throws JOSEException, IOException {
        cluster = new Coordinators(folder, 1);
        issued = new TokenRegistry(folder.resolve("tokens"));
        key = new ECKeyGenerator(Curve.P_256).generate();
        provider = Javalin.start(settings -> {
            settings.jetty.host = "127.0.0.1";
            settings.jetty.port = 0;
            settings.routes.get("/keys", http -> http.result(new JWKSet(key).toString()));
            settings.routes.get(
                    "/.well-known/openid-configuration",
                    http -> ApiJson.reply(
                            http,
                            Map.of(
                                    "issuer",
                                    issuer,
                                    "jwks_uri",
                                    issuer + "/keys",
                                    "subject_types_supported",
                                    List.of("public"))));
        });
        issuer = "http://127.0.0.1:" + provider.port();
        configure(false, Map.of());
    }

    private void configure(boolean namesAreVerified, Map<String, String> subjects) {
        configure("larkspur", "*@bank.example", namesAreVerified, subjects);
    }

    private void configure(String client, String analysts, boolean namesAreVerified, Map<String, String> subjects) {
        Coordinators.Node leader = cluster.leader();
        tokens = new IdTokens(
                List.of(new OpenIdProvider(
                        URI.create(issuer), client, "email", List.of(analysts), namesAreVerified, subjects)),
                new SubjectBindings(leader.ledger, leader.jobs::confirmLead, issued));
    }

    @AfterEach
    void stop() throws IOException {
        provider.stop();
        cluster.close();
    }

    @Test
    void anAddressNeedsProofOrTheOperatorsWord() throws JOSEException {
        assertRejected(claims().claim("email_verified", null), 403);
        assertThat(tokens.ownerOf(signed(claims().claim("email_verified", "true"), key)))
                .contains(ADA);
        assertThat(tokens.ownerOf(signed(claims().claim("email_verified", null).claim("xms_edov", true), key)))
                .contains(ADA);

        configure(true, Map.of());
        assertThat(tokens.ownerOf(signed(claims().claim("email_verified", null), key)))
                .contains(ADA);
        for (Object denial : List.of(false, "False", 0, "", List.of())) {
            assertRejected(claims().claim("email_verified", denial), 403);
            assertRejected(claims().claim("xms_edov", denial), 403);
        }
    }

    @Test
    void anAddressMayHaveAnApostropheAPlusOrCapitalsInItsDomain() throws JOSEException {
        for (String address : List.of("sam.o'test@bank.example", "sam+risk@bank.example", "Bea@Bank.Example")) {
            assertThat(tokens.ownerOf(signed(claims().claim("email", address).subject(address), key)))
                    .contains(new AnalystId(address));
        }
        assertRejected(claims().claim("email", "bea@Other.Example"), 403);
        assertRejected(claims().claim("email", "bea@ban\u212a.example"), 403);
    }

    @Test
    void aNameStaysWithItsFirstAccountUntilTheOperatorMovesIt() throws JOSEException, IOException {
        assertThat(tokens.ownerOf(signed(claims(), key))).contains(ADA);
        Coordinators.Node node = cluster.leader();
        node.stop();
        node.start();
        configure(false, Map.of());
        assertRejected(claims().subject("18"), 403);

        configure(false, Map.of(ADA.name(), "18"));
        assertRejected(claims(), 403);
        assertThat(tokens.ownerOf(signed(claims().subject("18"), key))).contains(ADA);

        configure(false, Map.of());
        assertRejected(claims(), 403);
    }

    @Test
    void aNameStaysWithItsAccountUnderANewClientId() throws JOSEException {
        assertThat(tokens.ownerOf(signed(claims(), key))).contains(ADA);
        configure("renewed", "*@bank.example", false, Map.of());

        assertRejected(claims().audience("renewed").subject("18"), 403);
        assertThat(tokens.ownerOf(signed(claims().audience("renewed"), key))).contains(ADA);
    }

    @Test
    void aWaitThatOutlastsItsTokenGetsNoAnswer() throws Exception {
        Analyst ada = cluster.leader().ada();
        String job = ada.submit("{'script': 'hold'}");
        CompletableFuture<Analyst.Reply> waiting =
                CompletableFuture.supplyAsync(() -> ada.get("/v1/jobs/" + job + "?wait=600"));
        Thread.sleep(500);
        cluster.admit("eve");

        assertThat(waiting.get().status()).isEqualTo(401);
    }

    @Test
    void aDownloadEndsWithItsToken() throws Exception {
        Analyst ada = cluster.leader().ada();
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(ada.api() + "/v1/jobs/" + ada.complete(1, 10_000) + "/outputs/drawn"))
                .header("Authorization", "Bearer " + ada.token())
                .build();
        try (InputStream cells = ada.http()
                .send(request, HttpResponse.BodyHandlers.ofInputStream())
                .body()) {
            cluster.admit("eve");

            assertThatThrownBy(cells::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    @Test
    void aProviderOfAnyNamesGetsNoneThatIsInUseUnlessItIsGivenThatName() throws JOSEException, IOException {
        cluster.admit("ada", ADA.name());
        configure("larkspur", "*", false, Map.of());
        assertRejected(claims().claim("email", "ada"), 403);
        assertRejected(claims(), 403);
        assertThat(tokens.ownerOf(signed(claims().claim("email", "zoe"), key))).isPresent();

        configure("rival", "*", false, Map.of());
        assertRejected(claims().audience("rival").subject("18").claim("email", "zoe"), 403);

        configure("larkspur", "ada", false, Map.of());
        assertThat(tokens.ownerOf(signed(claims().claim("email", "ada"), key))).isPresent();
        configure(false, Map.of());
        assertThat(tokens.ownerOf(signed(claims(), key))).contains(ADA);
    }

    @Test
    void norDoesItKeepANameForWhichATokenIsIssuedLater() throws JOSEException, IOException {
        configure("larkspur", "*", false, Map.of());
        assertThat(tokens.ownerOf(signed(claims().claim("email", "zoe"), key))).isPresent();

        cluster.admit("zoe");

        assertRejected(claims().claim("email", "zoe"), 403);
    }

    @Test
    @KnownIssue(
            value = "HA16: one account is two analysts if the case of its domain changes",
            symptom = "the same analyst")
    void theCaseOfADomainMakesNoOtherAnalyst() throws JOSEException {
        assertThat(tokens.ownerOf(signed(claims(), key))).contains(ADA);

        assertThat(tokens.ownerOf(signed(claims().claim("email", ADA.name().replace("@bank", "@Bank")), key)))
                .as("the same analyst")
                .contains(ADA);
    }

    @Test
    void onlyACurrentTokenThatTheProviderSignedForLarkspurIsValid() throws JOSEException {
        assertThat(tokens.ownerOf(signed(claims(), key))).contains(ADA);
        assertThat(List.of(
                        signed(claims().expirationTime(Date.from(Instant.now().minusSeconds(120))), key),
                        signed(claims().expirationTime(null), key),
                        signed(claims().audience("mail"), key),
                        signed(claims().issuer(issuer + "/other"), key),
                        signed(claims(), new ECKeyGenerator(Curve.P_256).generate()),
                        new PlainJWT(claims().build()).serialize(),
                        "a.b.c"))
                .allSatisfy(token -> assertThat(tokens.ownerOf(token)).isEmpty());
    }

    @Test
    void thePublicKeyIsNoSharedSecret() throws JOSEException {
        SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims().build());
        token.sign(new MACSigner(key.toPublicKey().getEncoded()));

        assertThat(tokens.ownerOf(token.serialize())).isEmpty();
    }

    @Test
    void aTokenForLaterOrForAnotherClientIsNotValid() throws JOSEException {
        assertThat(List.of(
                        signed(claims().notBeforeTime(Date.from(Instant.now().plusSeconds(500))), key),
                        signed(claims().issueTime(Date.from(Instant.now().plusSeconds(500))), key),
                        signed(claims().audience(List.of("mail", "larkspur")).claim("azp", "mail"), key),
                        signed(claims().audience(List.of("mail", "larkspur")), key),
                        signed(claims().claim("azp", "mail"), key)))
                .map(token -> tokens.ownerOf(token).isPresent())
                .containsOnly(false);
        assertThat(tokens.ownerOf(
                        signed(claims().claim("azp", "larkspur").notBeforeTime(Date.from(Instant.now())), key)))
                .contains(ADA);
    }

    @Test
    void aGarbledTokenIsMerelyNotValid() throws JOSEException {
        String[] sound = signed(claims(), key).split("\\.", -1);
        String ours = "{'iss': '" + issuer + "', 'sub': '1', 'aud': ";
        for (String json : List.of(
                "",
                "null",
                "[]",
                "{}",
                "{'alg': null}",
                "{'alg': 'ES256', 'crit': [null]}",
                "{'alg': 'ES256', 'jwk': {}}",
                "{'alg': 'ES256', 'x5c': [null]}",
                "{'alg': 'ES256', 'jwk': {'kty': 'RSA', 'n': 'AA', 'e': 'AA', 'oth': [{}]}}",
                "{'a': " + "[".repeat(5000),
                ours + "[null]}",
                ours + "[1]}",
                ours + "['larkspur', '']}",
                ours + "'larkspur', 'exp': 1e999}")) {
            for (int part = 0; part < sound.length; part++) {
                String[] parts = sound.clone();
                parts[part] = Base64URL.encode(json.replace('\'', '"')).toString();
                assertThat(tokens.ownerOf(String.join(".", parts))).isEmpty();
            }
        }
    }

    @Test
    void aProviderVouchesOnlyForItsOwnVerifiedNames() {
        for (JWTClaimsSet.Builder claims : List.of(
                claims().claim("email", "ada@rival.example"),
                claims().claim("email", null),
                claims().subject(""),
                claims().claim("email_verified", false))) {
            assertRejected(claims, 403);
        }
    }

    @Test
    void aProviderThatIsDownDoesNotMakeItsTokensInvalid() {
        provider.stop();

        assertRejected(claims(), 503);
    }

    @Test
    void anIssuedTokenLastsUntilItsTime(@TempDir Path folder) throws IOException {
        Map<String, Object> expiries = Map.of(
                "lasting",
                "",
                "current",
                Instant.now().plusSeconds(3600),
                "expired",
                Instant.now().minusSeconds(1),
                "garbled",
                "soon");
        TokenRegistry registry = new TokenRegistry(Files.write(
                folder.resolve("tokens"),
                expiries.keySet().stream()
                        .map(token -> Sha256.hex(token) + " ada " + expiries.get(token))
                        .toList()));

        assertThat(expiries.keySet())
                .filteredOn(token -> registry.ownerOf(token).isPresent())
                .containsOnly("lasting", "current");
    }

    private void assertRejected(JWTClaimsSet.Builder claims, int status) {
        assertThatThrownBy(() -> tokens.ownerOf(signed(claims, key)))
                .isInstanceOfSatisfying(
                        Rejection.class,
                        rejection -> assertThat(rejection.status()).isEqualTo(status));
    }

    private JWTClaimsSet.Builder claims() {
        return new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience("larkspur")
                .subject("17")
                .claim("email", ADA.name())
                .claim("email_verified", true)
                .issueTime(Date.from(Instant.now().minusSeconds(600)))
                .expirationTime(Date.from(Instant.now().plusSeconds(600)));
    }

    private static String signed(JWTClaimsSet.Builder claims, ECKey by) throws JOSEException {
        SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
        token.sign(new ECDSASigner(by));
        return token.serialize();
    }
}
