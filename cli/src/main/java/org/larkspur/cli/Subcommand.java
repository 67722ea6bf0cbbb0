package org.larkspur.cli;

import java.io.IOException;
import java.util.concurrent.Callable;

/** A command that succeeds unless it throws. {@link CommandFailure} gives each failure its exit code. */
public abstract class Subcommand extends CommandBase implements Callable<Integer> {
    protected abstract void run() throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        run();
        return Exit.OK.code();
    }
}
