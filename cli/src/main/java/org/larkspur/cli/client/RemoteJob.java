package org.larkspur.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.ByteSize;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** A job as the API described it. The JSON is kept whole, so that {@code --json} shows fields that this class ignores. */
public record RemoteJob(JsonNode json) {
    public String id() {
        return json.path("id").asText();
    }

    public String state() {
        return json.path("state").asText();
    }

    public boolean hasEnded() {
        return state().equals("COMPLETED") || state().equals("FAILED");
    }

    public List<String> outputs() {
        return json.path("outputs").valueStream().map(JsonNode::asText).toList();
    }

    public List<String> printed() {
        return json.path("printed").valueStream().map(JsonNode::asText).toList();
    }

    public long roundTrips() {
        return json.path("stats").path("round_trips").asLong();
    }

    public ByteSize fromSites() {
        return new ByteSize(json.path("stats").path("bytes_from_sites").asLong());
    }

    public Optional<String> waitingFor() {
        return Optional.ofNullable(json.path("waiting_for").textValue());
    }

    public Optional<LarkspurException> failure() {
        return json.hasNonNull("error") ? Optional.of(failure(json.get("error"))) : Optional.empty();
    }

    static LarkspurException failure(JsonNode error) {
        ErrorCode code = Stream.of(ErrorCode.values())
                .filter(known -> known.name().equals(error.path("code").asText()))
                .findAny()
                .orElse(ErrorCode.INTERNAL);
        return new LarkspurException(
                code,
                error.path("message").asText("the coordinator gave no reason"),
                error.path("hint").asText(""),
                error.path("line").asInt(LarkspurException.NO_LINE));
    }
}
