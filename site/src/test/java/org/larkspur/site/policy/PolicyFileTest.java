package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.approval.Approval;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.disk.JsonFile;

class PolicyFileTest {
    private static final AnalystId ADA = new AnalystId("ada");

    @TempDir
    Path folder;

    @Test
    void aChangeBindsTheNextRequest() throws IOException {
        Path file = folder.resolve("policy.json");
        SitePolicy.OPEN.write(file);
        PolicyFile policy = new PolicyFile(file);
        assertThat(policy.current().admits(ADA)).isTrue();

        Files.writeString(
                file,
                "{\"threshold\": 80, \"analysts\": [\"bob\"], \"datasets\": [\"loans\"], \"scripts\": [\"*\"], \"masked_joins_with\": []}");
        assertThat(policy.current().threshold()).isEqualTo(80);
        assertThat(policy.current().admits(ADA)).isFalse();
        assertThat(policy.current().admits(new AnalystId("bob"))).isTrue();
        assertThat(policy.current().admits(new DatasetName("loans"))).isTrue();
        assertThat(policy.current().admits(new DatasetName("margins"))).isFalse();

        Files.delete(file);
        assertThat(policy.current().admits(new AnalystId("bob"))).isFalse();
    }

    @Test
    void aReadThatFailedIsTriedAgainAlthoughThePolicyHasNotChanged() throws IOException {
        Path file = folder.resolve("policy.json");
        SitePolicy.OPEN.write(file);
        PolicyFile policy = new PolicyFile(file);
        new SitePolicy(50, Set.of("*"), Set.of("*"), Set.of("late.json"), Set.of()).write(file);
        assertThat(policy.current().admits(ADA)).isFalse();

        Subject script = Subject.of("print(1)", Map.of());
        JsonFile.write(folder.resolve("late.json"), new Approval(script, List.of(), List.of()));

        assertThat(policy.current().admits(ADA)).isTrue();
        assertThat(JobScript.of(script.scriptSha256(), Map.of())
                        .under(policy.approvals(), List.of())
                        .objection())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "{\"threshold\": 50, \"analysts\": [\"*\"], \"datasets\": [\"*\"], \"scripts\": [], \"masked_joins_with\": [], \"segments\": {\"loans\": {\"term\": [\"long\"]}}}",
                "{\"threshold\": 50, \"analysts\": [\"*\"], \"datasets\": [\"*\"], \"scripts\": [], \"masked_joins_with\": [], \"derived\": {\"loans\": [\"log(\"]}}",
                "{\"threshold\": 50, \"analysts\": [\"*\"], \"datasets\": [\"*\"], \"scripts\": [\"a\\u0000\"], \"masked_joins_with\": []}",
                "{\"threshold\": 49, \"analysts\": [\"*\"], \"datasets\": [\"*\"], \"scripts\": [\"*\"], \"masked_joins_with\": []}",
                "{\"threshold\": 50, \"analysts\": [\"*\"], \"scripts\": [\"*\"], \"masked_joins_with\": []}",
                "{\"threshold\": 50, \"analysts\": [\"*\"], \"datasets\": [\"*\"], \"analyst\": [\"bob\"], \"scripts\": [\"*\"], \"masked_joins_with\": []}",
                "{\"threshold\": 50, \"analysts\": [\"bob\"], \"analysts\": [\"*\"], \"datasets\": [\"*\"], \"scripts\": [\"*\"], \"masked_joins_with\": []}"
            })
    void aBrokenFileAdmitsNobodyUntilItIsMended(String broken) throws IOException {
        Path file = folder.resolve("policy.json");
        new SitePolicy(70, Set.of("*"), Set.of("*"), Set.of("*"), Set.of()).write(file);
        PolicyFile policy = new PolicyFile(file);

        Files.writeString(file, broken);
        assertThat(policy.current().admits(ADA)).isFalse();
        assertThat(policy.current().threshold()).isEqualTo(70);
        assertThatThrownBy(() -> new PolicyFile(file)).isInstanceOf(IOException.class);

        SitePolicy.OPEN.write(file);
        assertThat(policy.current().admits(ADA)).isTrue();
    }
}
