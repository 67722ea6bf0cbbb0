package org.larkspur.coordinator.api;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import io.javalin.http.Context;
import java.io.IOException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.id.AnalystId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who an ID token belongs to. A provider is first called when one of its tokens comes, so none can keep a coordinator from starting. */
final class IdTokens {
    private static final Logger LOG = LoggerFactory.getLogger(IdTokens.class);
    private static final int TIMEOUT_MILLIS = 5000;
    private static final int MOST_BYTES_OF_KEYS = 1 << 20;
    private static final Duration BETWEEN_CALLS = Duration.ofSeconds(5);
    private static final Duration KEYS_OUTLAST_AN_OUTAGE = Duration.ofHours(1);

    private static final Set<String> TYPED_BY_USERS = Set.of("email", "phone_number");

    private final List<Verifier> verifiers;

    IdTokens(List<OpenIdProvider> providers, SubjectBindings subjects) {
        verifiers = providers.stream()
                .map(provider -> new Verifier(provider, subjects))
                .toList();
    }

    /** Tells a client where it can sign in. */
    void describe(Context http) {
        ApiJson.reply(
                http,
                Map.of(
                        "providers",
                        verifiers.stream()
                                .map(each ->
                                        Map.of("issuer", each.provider.issuer(), "client_id", each.provider.clientId()))
                                .toList()));
    }

    /**
     * Empty unless it is a valid token of one of the providers.
     *
     * @throws Rejection if its bearer is not admitted, or the provider's keys cannot be had
     */
    Optional<AnalystId> ownerOf(String token) {
        SignedJWT signed;
        JWTClaimsSet unverified;
        try {
            signed = SignedJWT.parse(token);
            unverified = signed.getJWTClaimsSet();
        } catch (ParseException | RuntimeException _) {
            // Nimbus lets some garbled tokens end in a NullPointerException.
            return Optional.empty();
        }
        return verifiers.stream()
                .filter(each -> each.isMeantBy(unverified) && hasBegun(unverified))
                .findFirst()
                .flatMap(verifier -> verifier.ownerOf(signed));
    }

    /** Nimbus's validator checks the other times, with the same allowance for clocks. */
    private static boolean hasBegun(JWTClaimsSet claims) {
        Instant latest = Instant.now().plusSeconds(IDTokenValidator.DEFAULT_MAX_CLOCK_SKEW);
        return claims.getNotBeforeTime() == null
                || claims.getNotBeforeTime().toInstant().isBefore(latest);
    }

    private static final class Verifier {
        private final OpenIdProvider provider;
        private final SubjectBindings subjects;
        private IDTokenValidator validator;
        private long nextCall = System.nanoTime();

        Verifier(OpenIdProvider provider, SubjectBindings subjects) {
            this.subjects = subjects;
            this.provider = provider;
        }

        /** A token that was given to another application may list Larkspur in its audience too. {@code azp} must then tell. */
        boolean isMeantBy(JWTClaimsSet claims) {
            Object givenTo = claims.getClaim("azp");
            return provider.issuer().toString().equals(claims.getIssuer())
                    && claims.getAudience().contains(provider.clientId())
                    && (givenTo == null ? claims.getAudience().size() == 1 : givenTo.equals(provider.clientId()));
        }

        Optional<AnalystId> ownerOf(SignedJWT token) {
            try {
                return Optional.of(admitted(validator().validate(token, null)));
            } catch (KeySourceException e) {
                LOG.warn("the keys of {} cannot be had: {}", provider.issuer(), e.getMessage());
                throw unreachable();
            } catch (BadJOSEException | JOSEException e) {
                LOG.debug("a token of {} is not valid", provider.issuer(), e);
                return Optional.empty();
            }
        }

        private AnalystId admitted(IDTokenClaimsSet claims) {
            String claim = provider.nameClaim();
            String name = claims.getStringClaim(claim);
            if (name == null || !isVerified(claim, claims)) {
                throw Rejection.forbidden("your ID token has no verified '" + claim
                        + "'. docs/access.md tells the operator what it needs");
            }
            if (!provider.mayVouchFor(name)) {
                throw Rejection.forbidden(name + " is signed in, but is not among this consortium's analysts");
            }
            AnalystId analyst;
            String subject;
            try {
                analyst = new AnalystId(name);
                subject = claims.getSubject().getValue();
            } catch (IllegalArgumentException e) {
                throw Rejection.forbidden(e.getMessage());
            }
            subjects.require(provider, name, subject);
            return analyst;
        }

        /** Some providers let their users type in any address. Microsoft Entra says in {@code xms_edov} whether one is proven. */
        private boolean isVerified(String claim, IDTokenClaimsSet claims) {
            List<Object> verdicts = (claim.equals("email")
                            ? Stream.of("email_verified", "xms_edov")
                            : Stream.of(claim + "_verified"))
                    .map(claims::getClaim)
                    .filter(Objects::nonNull)
                    .toList();
            return verdicts.isEmpty()
                    ? provider.namesAreVerified() || !TYPED_BY_USERS.contains(claim)
                    : verdicts.stream().allMatch(verdict -> Boolean.parseBoolean(verdict.toString()));
        }

        private synchronized IDTokenValidator validator() {
            if (validator == null && System.nanoTime() - nextCall >= 0) {
                try {
                    validator = discover();
                } catch (GeneralException | IOException e) {
                    LOG.warn("{} does not answer as an OpenID provider: {}", provider.issuer(), e.toString());
                    nextCall = System.nanoTime() + BETWEEN_CALLS.toNanos();
                }
            }
            if (validator == null) {
                throw unreachable();
            }
            return validator;
        }

        private IDTokenValidator discover() throws GeneralException, IOException {
            Issuer issuer = new Issuer(provider.issuer());
            JWKSource<SecurityContext> keys = JWKSourceBuilder.create(
                            OIDCProviderMetadata.resolve(issuer, TIMEOUT_MILLIS, TIMEOUT_MILLIS)
                                    .getJWKSetURI()
                                    .toURL(),
                            new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MOST_BYTES_OF_KEYS))
                    .refreshAheadCache(false)
                    .rateLimited(BETWEEN_CALLS.toMillis())
                    .outageTolerant(KEYS_OUTLAST_AN_OUTAGE.toMillis())
                    .build();
            return new IDTokenValidator(
                    issuer,
                    new ClientID(provider.clientId()),
                    new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys),
                    null);
        }

        private Rejection unreachable() {
            return Rejection.unavailable("this coordinator cannot get the keys of " + provider.issuer());
        }
    }
}
