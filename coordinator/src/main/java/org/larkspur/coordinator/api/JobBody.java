package org.larkspur.coordinator.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.jobs.JobRequest;

/**
 * The body of a submission, checked field by field.
 *
 * @param requestId null if none was given
 */
record JobBody(JobRequest request, String requestId) {
    static final int MAX_BYTES = 512 << 10;
    static final int MAX_SCRIPT_CHARACTERS = 256 << 10;
    static final int MAX_ENTRIES = 256;
    static final int MAX_TEXT_CHARACTERS = 8192;
    static final int MAX_NAME_CHARACTERS = 256;

    private static final List<String> FIELDS =
            List.of("script", "args", "sites", "without", "request_id", "tolerance", "force", "wait_for_sites");

    static JobBody read(AnalystId analyst, Context http) {
        JsonNode body = parse(http);
        body.fieldNames().forEachRemaining(field -> {
            if (!FIELDS.contains(field)) {
                throw Rejection.malformed("the body may have only the fields " + FIELDS);
            }
        });
        String script = text(body.path("script"), "script", MAX_SCRIPT_CHARACTERS);
        // A procedure's lists of columns and its models are long.
        int longest = Procedures.TEXTS.containsValue(Procedures.expand(script)) ? MAX_BYTES : MAX_TEXT_CHARACTERS;
        SortedMap<String, Object> args = entries(body, "args", (name, value) -> argument(name, value, longest));
        Map<String, String> force = entries(body, "force", (name, value) -> text(value, name, MAX_NAME_CHARACTERS));
        SiteChoice choice = Sites.chosen(sites(body, "sites"), sites(body, "without"));
        return new JobBody(
                new JobRequest(
                        new Submission(analyst, script, args, choice, null),
                        new RunOptions(tolerance(body), force, waitForSites(body))),
                requestId(body));
    }

    private static JsonNode parse(Context http) {
        try {
            byte[] bytes = RequestBody.of(http, MAX_BYTES);
            if (bytes.length > MAX_BYTES) {
                throw Rejection.tooLarge("the body is longer than " + MAX_BYTES + " bytes");
            }
            JsonNode body = ApiJson.MAPPER.readTree(bytes);
            if (!body.isObject()) {
                throw Rejection.malformed("the body must be a JSON object");
            }
            return body;
        } catch (IOException _) {
            throw Rejection.malformed("the body is not valid JSON, or names a field twice");
        }
    }

    private static <V> SortedMap<String, V> entries(JsonNode body, String field, BiFunction<String, JsonNode, V> read) {
        JsonNode object = body.path(field);
        if (body.hasNonNull(field) && !object.isObject()) {
            throw Rejection.malformed("'" + field + "' must be an object");
        }
        if (object.size() > MAX_ENTRIES) {
            throw Rejection.tooLarge("'" + field + "' has more than " + MAX_ENTRIES + " entries");
        }
        SortedMap<String, V> entries = new TreeMap<>();
        for (Map.Entry<String, JsonNode> entry : object.properties()) {
            if (entry.getKey().length() > MAX_NAME_CHARACTERS) {
                throw Rejection.tooLarge(
                        "a name in '" + field + "' is longer than " + MAX_NAME_CHARACTERS + " characters");
            }
            entries.put(entry.getKey(), read.apply(entry.getKey(), entry.getValue()));
        }
        return entries;
    }

    private static Object argument(String name, JsonNode value, int longest) {
        if (value.isIntegralNumber() && value.canConvertToLong()) {
            return value.longValue();
        }
        if (value.isNumber() && Double.isFinite(value.doubleValue())) {
            return value.doubleValue();
        }
        if (value.isBoolean()) {
            return value.booleanValue();
        }
        if (value.isTextual()) {
            return text(value, name, longest);
        }
        throw Rejection.malformed("the argument '" + name + "' must be a finite number, a boolean or a string");
    }

    private static List<String> sites(JsonNode body, String field) {
        JsonNode list = body.path(field);
        if (body.hasNonNull(field) && (!list.isArray() || list.isEmpty())) {
            throw Rejection.malformed("'" + field + "' must be a list of one or more sites' names");
        }
        return list.valueStream()
                .map(name -> text(name, field, MAX_NAME_CHARACTERS))
                .toList();
    }

    private static double tolerance(JsonNode body) {
        if (!body.hasNonNull("tolerance")) {
            return RunOptions.DEFAULT_TOLERANCE;
        }
        double tolerance = body.get("tolerance").doubleValue();
        if (tolerance <= 0 || !Double.isFinite(tolerance)) {
            throw Rejection.malformed("'tolerance' must be a number greater than 0");
        }
        return tolerance;
    }

    /** Null if none is given. A fraction is rounded up. */
    static Long waitForSites(JsonNode body) {
        if (!body.hasNonNull("wait_for_sites")) {
            return null;
        }
        JsonNode seconds = body.get("wait_for_sites");
        long most = RunOptions.LONGEST_WAIT.toSeconds();
        if (!seconds.isNumber() || seconds.doubleValue() < 0 || seconds.doubleValue() > most) {
            throw Rejection.malformed("'wait_for_sites' must be a number of seconds, from 0 to " + most);
        }
        return (long) Math.ceil(seconds.doubleValue());
    }

    static String requestId(JsonNode body) {
        if (!body.hasNonNull("request_id")) {
            return null;
        }
        String requestId = text(body.get("request_id"), "request_id", MAX_NAME_CHARACTERS);
        if (requestId.isEmpty()) {
            throw Rejection.malformed("'request_id' must not be empty");
        }
        return requestId;
    }

    private static String text(JsonNode value, String name, int maxCharacters) {
        if (!value.isTextual()) {
            throw Rejection.malformed("'" + name + "' must be a string");
        }
        if (value.textValue().length() > maxCharacters) {
            throw Rejection.tooLarge("'" + name + "' is longer than " + maxCharacters + " characters");
        }
        return value.textValue();
    }
}
