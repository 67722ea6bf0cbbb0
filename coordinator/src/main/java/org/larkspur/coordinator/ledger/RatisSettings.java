package org.larkspur.coordinator.ledger;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.RaftServerConfigKeys.Write;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where the ledger departs from Ratis's defaults, and why. Every append is synced, as by default. */
final class RatisSettings {
    private static final TimeDuration NEVER = TimeDuration.valueOf(3650, TimeUnit.DAYS);

    private RatisSettings() {}

    static RaftProperties of(LedgerConfig config, Path folder) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new PeerRpcType());
        RaftServerConfigKeys.setStorageDir(properties, List.of(folder.toFile()));
        elections(properties, config.isAlone());
        log(properties);
        return properties;
    }

    private static void elections(RaftProperties properties, boolean alone) {
        // A needless election makes every running job replay its script, so it is worth waiting out a busy machine.
        Rpc.setTimeoutMin(properties, millis(2000));
        Rpc.setTimeoutMax(properties, millis(3500));
        // A node that has just started may ask at once: its pre-vote cannot unseat a live leader.
        Rpc.setFirstElectionTimeoutMin(properties, millis(alone ? 10 : 300));
        Rpc.setFirstElectionTimeoutMax(properties, millis(alone ? 20 : 1000));
        // By default a long pause makes Ratis step down, and a longer one makes it stop for good.
        LeaderElection.setLeaderStepDownWaitTime(properties, alone ? NEVER : millis(5000));
        RaftServerConfigKeys.setCloseThreshold(properties, NEVER);
    }

    private static void log(RaftProperties properties) {
        // The LogCutter takes snapshots and cuts the log, off the thread that applies entries.
        Snapshot.setAutoTriggerEnabled(properties, false);
        Snapshot.setTriggerWhenStopEnabled(properties, false);
        Log.setPurgeGap(properties, 1);
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
        Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("64MB"));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("4MB"));
        // These entries record the commit index, and would double the number of syncs.
        Log.setLogMetadataEnabled(properties, false);
        // Otherwise Ratis cuts the log wherever a read fails. StartupCheck has already cut an entry that a crash tore.
        Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.EXCEPTION);
        // The leader term makes writers wait well before Ratis would turn them away.
        Write.setElementLimit(properties, 65_536);
        Write.setByteLimit(properties, SizeInBytes.valueOf("256MB"));
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
