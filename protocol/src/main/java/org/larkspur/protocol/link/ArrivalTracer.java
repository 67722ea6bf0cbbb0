package org.larkspur.protocol.link;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;

/** Tells a coordinator's listener of bytes as they come, before they make a whole message. */
final class ArrivalTracer extends ServerStreamTracer {
    static final ServerStreamTracer.Factory FACTORY = new ServerStreamTracer.Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            return new ArrivalTracer();
        }
    };

    private static final Context.Key<ArrivalTracer> OF_CALL = Context.key("arrivals");

    private volatile Runnable report = () -> {};

    /** For the call that this thread is answering. */
    static void reportTo(Link.Listener listener) {
        OF_CALL.get().report = listener::bytesArrived;
    }

    @Override
    public Context filterContext(Context context) {
        return context.withValue(OF_CALL, this);
    }

    @Override
    public void inboundWireSize(long bytes) {
        report.run();
    }
}
