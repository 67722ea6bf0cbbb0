package org.larkspur.language;

/** Whether an execution may ask for aggregates that lie beyond a branch which it has not decided yet. */
public enum Speculation {
    ON,
    OFF
}
