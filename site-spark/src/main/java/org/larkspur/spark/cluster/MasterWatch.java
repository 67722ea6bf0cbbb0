package org.larkspur.spark.cluster;

import org.apache.spark.SparkContext;
import org.apache.spark.rpc.RpcAddress;
import org.apache.spark.rpc.RpcEndpoint;
import org.apache.spark.rpc.RpcEnv;

/** Hears when Spark's connection to the master ends, which Spark itself only logs. */
final class MasterWatch implements RpcEndpoint {
    private final RpcEnv rpc;
    private final RpcAddress master;
    private volatile boolean gone;

    private MasterWatch(RpcEnv rpc, RpcAddress master) {
        this.rpc = rpc;
        this.master = master;
    }

    /** It ends with the context. */
    static MasterWatch of(SparkContext spark) {
        MasterWatch watch = new MasterWatch(spark.env().rpcEnv(), RpcAddress.fromSparkURL(spark.master()));
        watch.rpc.setupEndpoint("master-watch", watch);
        return watch;
    }

    boolean isGone() {
        return gone;
    }

    @Override
    public RpcEnv rpcEnv() {
        return rpc;
    }

    @Override
    public void onDisconnected(RpcAddress remote) {
        if (remote.equals(master)) {
            gone = true;
        }
    }
}
