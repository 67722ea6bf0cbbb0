/**
 * What a script's variables hold. Every value has a known width, and contents that may still wait for an aggregate:
 * those are {@link org.larkspur.language.value.Lazy} nodes of one {@link org.larkspur.language.value.Graph}.
 */
package org.larkspur.language.value;
