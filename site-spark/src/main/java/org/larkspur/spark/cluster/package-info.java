/** All that touches Spark: its settings, the driver, the one kind of task, and the plugin at both ends. */
package org.larkspur.spark.cluster;
