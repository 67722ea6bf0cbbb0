package org.larkspur.language;

/** Names a central operation across the turns of a loop, and across runs, by its line, its operator and its result's size. */
public record LoopOperation(int line, String operator, int cells) {}
