/**
 * The shared scan. {@link org.larkspur.site.scan.PlainAggregates} turns fragments into consumers, which join a circular
 * scan at any block and leave after a pass. Consumers of one cohort have their products stacked, tile by tile.
 */
package org.larkspur.site.scan;
