package org.larkspur.coordinator.federation;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.MomentTable;

/**
 * A table of moments that a site has sent or confirmed.
 *
 * @param copy empty if it was only confirmed, and the coordinator's copy has made room for others
 */
record SentTable(ByteString digest, Optional<MomentTable> copy) implements Answer.StandIn {}
