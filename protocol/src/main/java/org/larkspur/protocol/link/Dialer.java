package org.larkspur.protocol.link;

/** How a site reaches coordinators. */
public interface Dialer extends AutoCloseable {
    /** Returns at once. Whatever the listener receives comes from the coordinator that the endpoint names. */
    Link dial(Endpoint coordinator, LinkKind kind, Link.Listener listener);

    @Override
    void close();
}
