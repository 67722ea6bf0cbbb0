package org.larkspur.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.Optional;
import org.larkspur.algebra.LarkspurException;

/** Ends a command with a message for the person at the terminal, and no stack trace. */
public final class CommandFailure extends RuntimeException {
    private final Exit exit;

    public CommandFailure(String message) {
        this(Exit.FAILED, message);
    }

    public CommandFailure(Exit exit, String message) {
        super(message, null, false, false);
        this.exit = exit;
    }

    public Exit exit() {
        return exit;
    }

    /** Words a failure that the user can put right. Anything else is a bug, and keeps its stack trace. */
    public static Optional<CommandFailure> describe(Throwable failure) {
        return switch (failure) {
            case CommandFailure worded -> Optional.of(worded);
            case LarkspurException named -> Optional.of(new CommandFailure(Exit.of(named.code()), word(named)));
            case UncheckedIOException wrapped -> describe(wrapped.getCause());
            case NoSuchFileException missing -> Optional.of(new CommandFailure(missing.getFile() + " does not exist"));
            case AccessDeniedException denied -> Optional.of(new CommandFailure("no access to " + denied.getFile()));
            case IOException other ->
                Optional.of(new CommandFailure(Objects.requireNonNullElse(other.getMessage(), other.toString())));
            case IllegalArgumentException bad -> Optional.of(new CommandFailure(Exit.USAGE, bad.getMessage()));
            default -> Optional.empty();
        };
    }

    private static String word(LarkspurException failure) {
        String place = failure.line() == LarkspurException.NO_LINE ? "" : " at line " + failure.line();
        String hint = failure.hint() == null || failure.hint().isBlank() ? "" : "\n  hint: " + failure.hint();
        return failure.code() + place + ": " + failure.getMessage() + hint;
    }
}
