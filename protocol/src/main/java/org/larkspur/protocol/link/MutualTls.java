package org.larkspur.protocol.link;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Identity;

/** TLS 1.3 in which each end shows a certificate from the consortium's authority. */
final class MutualTls {
    private MutualTls() {}

    static SslContext forServer(Credentials own) {
        return build(SslContextBuilder.forServer(own.key(), own.certificate()).clientAuth(ClientAuth.REQUIRE), own);
    }

    static SslContext forClient(Credentials own) {
        return build(SslContextBuilder.forClient().keyManager(own.key(), own.certificate()), own);
    }

    /** Empty unless the peer's certificate has a name and a role. */
    static Optional<Identity> peerOf(Attributes call) {
        SSLSession session = call.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
        try {
            return session == null
                    ? Optional.empty()
                    : Optional.of(Identity.of((X509Certificate) session.getPeerCertificates()[0]));
        } catch (SSLPeerUnverifiedException | IllegalArgumentException nameless) {
            return Optional.empty();
        }
    }

    private static SslContext build(SslContextBuilder builder, Credentials own) {
        try {
            return GrpcSslContexts.configure(builder)
                    .trustManager(own.trust().managers())
                    .protocols("TLSv1.3")
                    .build();
        } catch (SSLException e) {
            throw new IllegalStateException("the credentials of " + own + " do not make a TLS context", e);
        }
    }
}
