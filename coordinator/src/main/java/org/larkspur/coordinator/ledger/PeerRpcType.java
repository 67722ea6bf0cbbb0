package org.larkspur.coordinator.ledger;

import java.util.function.Function;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Plugs {@link PeerRpc} and {@link Replicator} into Ratis, which makes an instance from this class's name. */
public final class PeerRpcType implements RpcType {
    private static final String KEY = PeerRpcType.class.getName();

    static Parameters parameters(Function<RaftServer, PeerRpc> rpc) {
        Parameters parameters = new Parameters();
        parameters.put(KEY, new Factory(rpc), Factory.class);
        return parameters;
    }

    @Override
    public String name() {
        return KEY;
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(KEY, Factory.class);
    }

    private record Factory(Function<RaftServer, PeerRpc> rpc) implements ServerFactory {
        @Override
        public RaftServerRpc newRaftServerRpc(RaftServer server) {
            return rpc.apply(server);
        }

        @Override
        public LogAppender newLogAppender(RaftServer.Division raft, LeaderState leader, FollowerInfo follower) {
            return new Replicator(raft, leader, follower);
        }

        @Override
        public RpcType getRpcType() {
            return new PeerRpcType();
        }
    }
}
