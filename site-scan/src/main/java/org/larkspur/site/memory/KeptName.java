package org.larkspur.site.memory;

import org.larkspur.algebra.Lineage;

/** What a kept value is found by: its recipe, and the rows that it was computed for. */
public record KeptName(Lineage value, int cols, CohortName cohort) {}
