package org.larkspur.spark.wire;

import java.util.List;
import java.util.Set;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.site.memory.Shard;

/**
 * What a worker is to hold.
 *
 * @param shards of the current version: the reach of its own, and of the one for which it stands by
 * @param digests the tables of all the versions that jobs may still read
 * @param ended those of its registered attempts that are over
 */
public record ShardAssignment(DataVersion current, List<Shard> shards, Set<String> digests, Set<Long> ended) {}
