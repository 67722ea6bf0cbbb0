package org.larkspur.spark.wire;

/** One life of the process that scans for a worker. The name outlasts it, as the worker's disk does. */
public record WorkerIncarnation(String worker, String executor, String host) {}
