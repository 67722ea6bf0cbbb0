package org.larkspur.protocol.codec;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.larkspur.protocol.Wire;

/**
 * Which phrases the {@link WorkDecoder} at the far end of one link knows. When the book is full, both ends empty it:
 * the phrases that are still in use come back with the next step that needs them.
 */
public final class PhrasebookMirror {
    private final Set<Long> known = new HashSet<>();
    private long weight;

    void teach(List<Phrase> phrases, Wire.Step.Builder step) {
        define(phrases, step);
        if (weight > Phrase.BOOK_WEIGHT) {
            known.clear();
            weight = 0;
            define(phrases, step.clearDefinitions().setForgetPhrases(true));
        }
    }

    private void define(List<Phrase> phrases, Wire.Step.Builder step) {
        for (Phrase phrase : phrases) {
            if (known.add(phrase.number())) {
                define(phrase.inputs(), step);
                step.addDefinitions(phrase.definition());
                weight += Phrase.weightOf(phrase.definition());
            }
        }
    }
}
