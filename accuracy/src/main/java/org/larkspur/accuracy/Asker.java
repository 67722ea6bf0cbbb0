package org.larkspur.accuracy;

/** Who asks a question. */
public sealed interface Asker {
    Asker OWN = new Own();
    Asker PROBE = new Probe();

    /** The script's own run, whose result is returned. */
    record Own() implements Asker {}

    /** A perturbed run. They are numbered from 0, and one may start after the script's own run has ended. */
    record Perturbed(int number) implements Asker {}

    /** No run: the check repeats a question with the rows' arithmetic perturbed. */
    record Probe() implements Asker {}
}
