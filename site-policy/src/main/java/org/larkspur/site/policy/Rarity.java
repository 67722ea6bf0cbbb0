package org.larkspur.site.policy;

import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;

/**
 * A handful of stored rows that a job's arguments could single out. A {@link Probe} cannot look for them, since the gate
 * does not tell one row from 49, and ordinary data are full of the latter.
 */
public sealed interface Rarity permits RareValue, RarePair, SparseFactor {
    DatasetName dataset();

    Refusal refusal();
}
