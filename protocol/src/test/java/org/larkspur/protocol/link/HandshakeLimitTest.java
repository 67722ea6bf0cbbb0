package org.larkspur.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.bootstrap.ServerBootstrap;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFactory;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Without TLS, whose own timeout would hang up too, though far too late for a flood. */
class HandshakeLimitTest {
    @Test
    void theOldestStrangerMakesRoomForOneTooMany() throws Exception {
        ChannelFactory<ServerChannel> ports = new HandshakeLimit()::newPort;
        EventLoops loops = new EventLoops(1);
        List<Socket> strangers = new ArrayList<>();
        try {
            InetSocketAddress address = (InetSocketAddress) new ServerBootstrap()
                    .group(loops.group)
                    .channelFactory(ports)
                    .childHandler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {}
                    })
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel()
                    .localAddress();
            while (strangers.size() <= HandshakeLimit.MOST_HANDSHAKES) {
                strangers.add(new Socket(address.getAddress(), address.getPort()));
            }
            strangers.getFirst().setSoTimeout(60_000);

            assertThat(strangers.getFirst().getInputStream().read()).isEqualTo(-1);
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
            loops.close();
        }
    }
}
