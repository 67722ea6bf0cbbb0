package org.larkspur.protocol.link;

import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import org.larkspur.protocol.Wire;

/** The two links between a site and a coordinator. */
public enum LinkKind {
    MAIN("Main"),
    /** Large replies, which would hold up other jobs' iterations. */
    BULK("Bulk");

    static final String SERVICE = "larkspur.Links";

    @SuppressWarnings("ImmutableEnumChecker") // It is immutable, but gRPC does not say so in a way that is checked.
    private final MethodDescriptor<Wire.Frame, Wire.Frame> method;

    LinkKind(String name) {
        MethodDescriptor.Marshaller<Wire.Frame> frames = ProtoUtils.marshaller(Wire.Frame.getDefaultInstance());
        this.method = MethodDescriptor.newBuilder(frames, frames)
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE, name))
                .build();
    }

    MethodDescriptor<Wire.Frame, Wire.Frame> method() {
        return method;
    }
}
