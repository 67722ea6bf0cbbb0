package org.larkspur.protocol.codec;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.larkspur.protocol.Wire;

/**
 * Which dictionary entries the {@link WorkDecoder} at the far end of one link knows. When the dictionary is full, both ends empty it:
 * the entries that are still in use come back with the next step that needs them.
 */
public final class DictionaryMirror {
    private final Set<Long> known = new HashSet<>();
    private long weight;

    /** For when a step may not have been sent after all. The next one empties the dictionary at both ends. */
    public void distrust() {
        weight = DictionaryEntry.DICTIONARY_WEIGHT + 1;
    }

    void defineMissing(List<DictionaryEntry> dictionaryEntries, Wire.Step.Builder step) {
        define(dictionaryEntries, step);
        if (weight > DictionaryEntry.DICTIONARY_WEIGHT) {
            known.clear();
            weight = 0;
            define(dictionaryEntries, step.clearDefinitions().setForgetDictionaryEntries(true));
        }
    }

    private void define(List<DictionaryEntry> dictionaryEntries, Wire.Step.Builder step) {
        for (DictionaryEntry dictionaryEntry : dictionaryEntries) {
            if (known.add(dictionaryEntry.number())) {
                define(dictionaryEntry.inputs(), step);
                step.addDefinitions(dictionaryEntry.definition());
                weight += DictionaryEntry.weightOf(dictionaryEntry.definition());
            }
        }
    }
}
