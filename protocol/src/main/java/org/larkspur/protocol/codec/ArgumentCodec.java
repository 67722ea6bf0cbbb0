package org.larkspur.protocol.codec;

import java.util.Map;
import java.util.TreeMap;
import org.larkspur.protocol.Wire;

/** A script's arguments, each a Long, a Double, a Boolean or a String. */
public final class ArgumentCodec {
    private ArgumentCodec() {}

    public static Map<String, Wire.Argument> encode(Map<String, Object> args) {
        Map<String, Wire.Argument> encoded = new TreeMap<>();
        args.forEach((name, value) -> {
            Wire.Argument.Builder argument = Wire.Argument.newBuilder();
            switch (value) {
                case Long integer -> argument.setInteger(integer);
                case Double real -> argument.setReal(real);
                case Boolean truth -> argument.setTruth(truth);
                default -> argument.setText(value.toString());
            }
            encoded.put(name, argument.build());
        });
        return encoded;
    }

    public static Map<String, Object> decode(Map<String, Wire.Argument> encoded) {
        Map<String, Object> args = new TreeMap<>();
        encoded.forEach((name, value) -> args.put(
                name,
                switch (value.getKindCase()) {
                    case INTEGER -> value.getInteger();
                    case REAL -> value.getReal();
                    case TRUTH -> value.getTruth();
                    case TEXT, KIND_NOT_SET -> value.getText();
                }));
        return args;
    }
}
