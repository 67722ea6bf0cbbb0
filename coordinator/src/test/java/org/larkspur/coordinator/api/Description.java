package org.larkspur.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.larkspur.coordinator.Analyst.Reply;

/** The OpenAPI description, as a judge of requests and replies. */
final class Description {
    private static final String BODY = "/content/application~1json/schema";
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

    private final JsonNode document;
    private final Map<String, Schema> compiled = new HashMap<>();

    Description(String yaml) throws IOException {
        document = new YAMLMapper().readTree(yaml);
    }

    /** Each as a method and a path. */
    List<String> operations() {
        return document.get("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .filter(item -> !item.getKey().equals("parameters"))
                        .map(item -> item.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey()))
                .toList();
    }

    boolean isOpenToAll(String operation) {
        return document.at(pointer(operation)).has("security");
    }

    boolean allowsSubmission(JsonNode body) {
        return schema("/components/requestBodies/Submission" + BODY)
                .validate(body)
                .isEmpty();
    }

    void check(String operation, Reply reply) {
        String responses = pointer(operation) + "/responses/";
        String status = Integer.toString(reply.status());
        String response = responses
                + (reply.status() < 400 || document.at(responses + status).isObject() ? status : "default");
        if (document.at(response).has("$ref")) {
            response = document.at(response).get("$ref").asText().substring(1);
        }
        String type = reply.headers().firstValue("Content-Type").orElseThrow().split(";", 2)[0];
        assertThat(document.at(response).path("content").has(type))
                .as("%s gives %s as %s", operation, status, type)
                .isTrue();
        if (type.equals(ApiJson.TYPE)) {
            assertThat(schema(response + BODY).validate(reply.json()))
                    .as(reply.body())
                    .isEmpty();
        }
    }

    void checkError(Reply reply) {
        assertThat(schema("/components/responses/Error" + BODY).validate(reply.json()))
                .as(reply.body())
                .isEmpty();
    }

    private Schema schema(String pointer) {
        return compiled.computeIfAbsent(pointer, _ -> {
            ObjectNode root = document.at(pointer).deepCopy();
            return SCHEMAS.getSchema(root.set("components", document.get("components")));
        });
    }

    private static String pointer(String operation) {
        String[] parts = operation.split(" ", 2);
        return "/paths/" + parts[1].replace("/", "~1") + "/" + parts[0].toLowerCase(Locale.ROOT);
    }
}
