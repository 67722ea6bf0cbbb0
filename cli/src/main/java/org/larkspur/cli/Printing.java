package org.larkspur.cli;

import java.io.IOException;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command's {@code --json}: the same answer, for a person or for a program. */
public final class Printing {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    // Gains output that a program can parse. Off because a person reads the text more easily. Turn it on in scripts.
    // The gain was not measured, and no journal entry covers it.
    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    public void print(Object forPrograms, Object forPeople) throws IOException {
        command.commandLine().getOut().println(json ? Json.pretty(forPrograms) : forPeople);
    }
}
