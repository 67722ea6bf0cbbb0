/**
 * Stands between the accuracy check and the sites, and answers a smooth loop's questions at the centre where it can vouch
 * for them. Start at {@link org.larkspur.prediction.runtime.LoopShortcuts}, or with {@code docs/prediction.md}.
 *
 * <p>The <em>own run</em> is the one whose result is returned, as opposed to a perturbed run or a replay. A <em>round</em>
 * is the questions that the runs have at one time, and costs a round trip only if some of them go to the sites.
 */
package org.larkspur.prediction.runtime;
