package org.larkspur.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Parses messages within a bound on memory. */
public final class Messages {
    private static final int MAX_FIELDS = 1_000_000;

    private Messages() {}

    /**
     * Two bytes on the wire can become an object of fifty, so the fields of a large message are counted before any is
     * built.
     */
    public static <M extends Message> M parse(M prototype, ByteString bytes) {
        try {
            if (bytes.size() > MAX_FIELDS) {
                require(
                        fields(prototype.getDescriptorForType(), bytes.newCodedInput()) <= MAX_FIELDS,
                        "too many fields");
            }
            CodedInputStream in = bytes.newCodedInput();
            in.enableAliasing(true);
            @SuppressWarnings("unchecked")
            M message = (M) prototype.getParserForType().parseFrom(in);
            return message;
        } catch (IOException e) {
            throw new IllegalArgumentException("a message that does not parse", e);
        }
    }

    static void require(boolean holds, String fault) {
        if (!holds) {
            throw new IllegalArgumentException("a message with " + fault);
        }
    }

    /** No message type contains itself, so the schema bounds this recursion. */
    private static long fields(Descriptor type, CodedInputStream in) throws IOException {
        long count = 0;
        for (int tag = in.readTag(); tag != 0; tag = in.readTag(), count++) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            int wireType = WireFormat.getTagWireType(tag);
            require(
                    wireType != WireFormat.WIRETYPE_START_GROUP && wireType != WireFormat.WIRETYPE_END_GROUP,
                    "a group");
            if (field == null || wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                in.skipField(tag);
            } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                int outer = in.pushLimit(in.readRawVarint32());
                count += fields(field.getMessageType(), in);
                in.popLimit(outer);
            } else {
                int length = in.readRawVarint32();
                in.skipRawBytes(length);
                count += field.isPackable() ? length / Long.BYTES : 0;
            }
        }
        return count;
    }
}
