package org.larkspur.algebra.id;

/** One sending of one round trip. Partials are combined only if their stamps are equal. */
public record Stamp(AttemptId attempt, long step, int tryNumber) {}
