package org.larkspur.planner.rewrite;

/** When a {@link Rule} runs. A plan uses or gives up all the rules of a stage together. */
public enum Stage {
    /** On each aggregate as the script wrote it, before it is split by sites or matched with an X'X. */
    LOGICAL,
    /** On each pass that changes with the model, to make it cheaper for the sites. */
    SCAN,
    /** Last, and only if the plan fuses the values that its loops carry instead of keeping them. */
    FUSION
}
