/**
 * Stands between the accuracy check and the sites, and answers a smooth loop's questions at the centre where it can vouch
 * for them. Start at {@link org.larkspur.prediction.runtime.LoopShortcuts}.
 */
package org.larkspur.prediction.runtime;
