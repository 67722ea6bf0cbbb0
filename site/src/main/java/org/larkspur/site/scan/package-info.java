/**
 * The shared scan. {@link org.larkspur.site.scan.PlainAggregates} turns fragments into riders, which board a circular
 * scan at any block and leave after a lap. Riders of one cohort have their products stacked, tile by tile.
 */
package org.larkspur.site.scan;
