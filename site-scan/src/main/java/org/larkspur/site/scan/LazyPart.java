package org.larkspur.site.scan;

import java.util.function.Supplier;

/** A part of a program that all its frames share. The first frame makes it, once the consumer has been granted its memory. */
final class LazyPart<T> {
    private final Supplier<T> maker;
    private T value;

    LazyPart(Supplier<T> maker) {
        this.maker = maker;
    }

    synchronized T get() {
        if (value == null) {
            value = maker.get();
        }
        return value;
    }
}
