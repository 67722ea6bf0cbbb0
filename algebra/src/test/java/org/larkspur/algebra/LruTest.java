package org.larkspur.algebra;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LruTest {
    private final Lru<Integer, String> cache = new Lru<>(6, String::length);

    @Test
    void whatWasUsedLongestAgoGoesFirst() {
        cache.keep(1, "aa");
        cache.keep(2, "bb");
        cache.keep(3, "cc");
        cache.find(1);
        cache.keep(4, "ddd");

        assertThat(cache.find(1)).contains("aa");
        assertThat(cache.find(2)).isEmpty();
        assertThat(cache.find(3)).isEmpty();
    }

    @Test
    void aReplacedValueNoLongerWeighs() {
        cache.keep(1, "a");
        cache.keep(2, "bbbbb");
        cache.keep(2, "ccccc");

        assertThat(cache.find(1)).contains("a");
    }

    @Test
    void theNewestStaysHoweverHeavy() {
        cache.keep(1, "a");
        cache.keep(2, "far too heavy");

        assertThat(cache.find(1)).isEmpty();
        assertThat(cache.find(2)).isPresent();
    }
}
