package org.larkspur.protocol.link;

/** @param name must be the name in the certificate of whoever answers there */
public record Endpoint(String name, String host, int port) {}
