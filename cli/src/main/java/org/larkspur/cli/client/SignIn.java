package org.larkspur.cli.client;

import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.Request;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationGrantError;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationRequest;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationResponse;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationSuccessResponse;
import com.nimbusds.oauth2.sdk.device.DeviceCodeGrant;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Json;

/** An analyst's sign-in at an OpenID provider. It is kept in a private file, which the Python client shares. */
public final class SignIn implements Bearer {
    private static final Scope SCOPE = new Scope("openid", "email", "profile", "offline_access");
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final Duration SLOWER = Duration.ofSeconds(5);

    /**
     * @param api the coordinators, to which alone the token is sent
     * @param refreshToken null if the provider gives none
     */
    private record Saved(List<URI> api, URI tokenEndpoint, String clientId, String idToken, String refreshToken) {
        TokenResponse ask(AuthorizationGrant grant) throws IOException, ParseException {
            return OIDCTokenResponseParser.parse(
                    send(new TokenRequest.Builder(tokenEndpoint, new ClientID(clientId), grant).build()));
        }

        Saved with(TokenResponse granted) {
            OIDCTokens tokens = granted.toSuccessResponse().getTokens().toOIDCTokens();
            if (tokens.getIDTokenString() == null) {
                throw new CommandFailure(tokenEndpoint + " gave no ID token");
            }
            String refresh = tokens.getRefreshToken() == null
                    ? refreshToken
                    : tokens.getRefreshToken().getValue();
            return new Saved(api, tokenEndpoint, clientId, tokens.getIDTokenString(), refresh);
        }

        boolean isFor(List<URI> coordinators) {
            return coordinators.stream()
                    .allMatch(one ->
                            api.stream().anyMatch(own -> own.getAuthority().equals(one.getAuthority())));
        }
    }

    private final Path file;
    private final List<URI> api;
    private String token;

    private SignIn(Path file, List<URI> api, String token) {
        this.file = file;
        this.api = api;
        this.token = token;
    }

    /** Empty unless the file holds a sign-in for these coordinators. */
    public static Optional<SignIn> savedFor(List<URI> api, Path file) throws IOException {
        return read(file, api).map(saved -> new SignIn(file, api, saved.idToken));
    }

    /** Signs in by the device flow, so the browser may be on another machine. Returns once the file is written. */
    public static void perform(String issuer, String clientId, List<URI> api, Path file, Consumer<String> prompt)
            throws IOException, InterruptedException {
        try {
            OIDCProviderMetadata provider =
                    OIDCProviderMetadata.resolve(new Issuer(issuer), TIMEOUT_MILLIS, TIMEOUT_MILLIS);
            if (provider.getDeviceAuthorizationEndpointURI() == null) {
                throw new CommandFailure(issuer + " does not offer the device flow");
            }
            DeviceAuthorizationResponse begun = DeviceAuthorizationResponse.parse(send(new DeviceAuthorizationRequest(
                    provider.getDeviceAuthorizationEndpointURI(), new ClientID(clientId), SCOPE)));
            if (!begun.indicatesSuccess()) {
                throw refused(begun.toErrorResponse().getErrorObject());
            }
            DeviceAuthorizationSuccessResponse device = begun.toSuccessResponse();
            prompt.accept("Open %s and enter the code %s".formatted(device.getVerificationURI(), device.getUserCode()));
            Saved client = new Saved(api, provider.getTokenEndpointURI(), clientId, null, null);
            Json.write(file, client.with(awaitConsent(client, device)));
        } catch (GeneralException e) {
            throw new CommandFailure(issuer + " does not answer as an OpenID provider: " + e.getMessage());
        }
    }

    @Override
    public synchronized String token() {
        return token;
    }

    /** One process at a time, since a provider may end the sign-in if a refresh token is used twice. */
    @Override
    public synchronized boolean renew() throws IOException {
        try (FileChannel lock =
                FileChannel.open(Path.of(file + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            Optional<Saved> saved = read(file, api).filter(found -> found.refreshToken != null);
            if (saved.isEmpty()) {
                return false;
            }
            TokenResponse response = saved.get().ask(new RefreshTokenGrant(new RefreshToken(saved.get().refreshToken)));
            if (response.indicatesSuccess()) {
                Saved renewed = saved.get().with(response);
                Json.write(file, renewed);
                token = renewed.idToken;
            }
            return response.indicatesSuccess();
        } catch (ParseException e) {
            throw new IOException("the sign-in cannot be renewed: " + e.getMessage(), e);
        }
    }

    private static Optional<Saved> read(Path file, List<URI> api) throws IOException {
        return Files.exists(file)
                ? Optional.of(Json.read(file, Saved.class)).filter(saved -> saved.isFor(api))
                : Optional.empty();
    }

    /** A provider that does not answer is asked less often, until the code expires, as RFC 8628 says. */
    private static TokenResponse awaitConsent(Saved client, DeviceAuthorizationSuccessResponse device)
            throws IOException, InterruptedException, ParseException {
        Duration pause = Duration.ofSeconds(device.getInterval());
        Instant expiry = Instant.now().plusSeconds(device.getLifetime());
        while (true) {
            Thread.sleep(pause);
            TokenResponse response;
            try {
                response = client.ask(new DeviceCodeGrant(device.getDeviceCode()));
            } catch (IOException silence) {
                pause = pause.plus(SLOWER);
                if (Instant.now().plus(pause).isAfter(expiry)) {
                    throw silence;
                }
                continue;
            }
            if (response.indicatesSuccess()) {
                return response;
            }
            ErrorObject error = response.toErrorResponse().getErrorObject();
            if (DeviceAuthorizationGrantError.SLOW_DOWN.equals(error)) {
                pause = pause.plus(SLOWER);
            } else if (!DeviceAuthorizationGrantError.AUTHORIZATION_PENDING.equals(error)) {
                throw refused(error);
            }
        }
    }

    private static CommandFailure refused(ErrorObject error) {
        return new CommandFailure(
                Exit.REFUSED,
                "the provider refused the sign-in: " + Objects.toString(error.getDescription(), error.getCode()));
    }

    private static HTTPResponse send(Request request) throws IOException {
        HTTPRequest http = request.toHTTPRequest();
        http.setConnectTimeout(TIMEOUT_MILLIS);
        http.setReadTimeout(TIMEOUT_MILLIS);
        http.setAccept("application/json");
        HTTPResponse response = http.send();
        // A provider that is down or busy has refused nothing.
        if (response.getStatusCode() >= 500 || response.getStatusCode() == 429) {
            throw new IOException(http.getURI() + " answers " + response.getStatusCode());
        }
        return response;
    }
}
