package org.larkspur.algebra.fragment;

/** What a site says to one fragment. */
public sealed interface Answer permits Partial, Refusal, Answer.Forgotten, Answer.StandIn {
    /** The fragment recalls a value that the site does not hold. Send its recipe. */
    record Forgotten() implements Answer {}

    /** What a coordinator holds in place of a partial, such as the sum to which it was added. No site makes one. */
    non-sealed interface StandIn extends Answer {}
}
