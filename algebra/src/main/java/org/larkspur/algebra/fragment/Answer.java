package org.larkspur.algebra.fragment;

/** What a site says to one fragment. */
public sealed interface Answer permits Partial, Refusal, Answer.Forgotten {
    /** The fragment recalls a value that the site does not hold. Send its recipe. */
    record Forgotten() implements Answer {}
}
