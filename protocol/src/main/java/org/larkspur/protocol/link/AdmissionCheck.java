package org.larkspur.protocol.link;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.identity.Credentials;

/**
 * Asks a coordinator whether it would take a site's links. A real link would displace the running site's, and a TLS 1.3
 * handshake ends at the caller before the other end has judged it. The call carries no message.
 */
public final class AdmissionCheck {
    static final MethodDescriptor<Wire.Frame, Wire.Frame> METHOD = LinkKind.MAIN.method().toBuilder()
            .setFullMethodName(MethodDescriptor.generateFullMethodName(LinkKind.SERVICE, "Admission"))
            .build();

    private AdmissionCheck() {}

    /** Why the coordinator would turn the site away, if it would. */
    public static Optional<String> objectionOf(Endpoint coordinator, Credentials site, Duration patience) {
        ManagedChannel channel = coordinator.channel(MutualTls.forClient(site)).build();
        try {
            CompletableFuture<Status> verdict = new CompletableFuture<>();
            channel.newCall(METHOD, CallOptions.DEFAULT.withDeadlineAfter(patience.toMillis(), TimeUnit.MILLISECONDS))
                    .start(
                            new ClientCall.Listener<>() {
                                @Override
                                public void onClose(Status status, Metadata trailers) {
                                    verdict.complete(status);
                                }
                            },
                            VersionHeader.stating(new ProtocolVersion()));
            return inWords(verdict.join());
        } finally {
            channel.shutdownNow();
        }
    }

    private static Optional<String> inWords(Status verdict) {
        return Optional.ofNullable(
                switch (verdict.getCode()) {
                    case OK -> null;
                    case PERMISSION_DENIED -> "it turns this site away, which is not in its list of sites";
                    case FAILED_PRECONDITION, UNIMPLEMENTED -> "it runs another release, with another protocol";
                    case DEADLINE_EXCEEDED -> "it does not answer a call";
                    default -> "it hangs up; check this site's certificate, and both machines' clocks";
                });
    }
}
