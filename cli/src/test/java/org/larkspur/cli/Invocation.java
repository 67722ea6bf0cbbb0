package org.larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import org.larkspur.cli.main.Larkspur;

/** One run of the command, inside the test's process. */
public record Invocation(int exit, String out, String err) {
    public static Invocation of(Object... words) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exit = Larkspur.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.of(words).map(String::valueOf).toArray(String[]::new));
        return new Invocation(exit, out.toString(), err.toString());
    }

    public Invocation succeeded() {
        assertThat(exit).as(err).isZero();
        return this;
    }

    public void failed(Exit expected, String... saying) {
        assertThat(err).contains(saying).doesNotContain("\tat ");
        assertThat(exit).isEqualTo(expected.code());
    }
}
