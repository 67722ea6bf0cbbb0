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
import org.junit.jupiter.params.provider.CsvSource;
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

    private Path withOnLineThree(String setting) throws IOException {
        return Files.writeString(folder.resolve("policy.json"), """
                {"threshold": 50.0, "datasets": ["*"],
                 "scripts": ["*"], "masked_joins_with": [],
                 %s}
                """.formatted(setting));
    }

    @Test
    void anOutcomeIsDeclaredForOneDatasetAndSurvivesAnEdit() throws IOException {
        Path file = withOnLineThree("\"analysts\": [], \"outcomes\": {\"loans\": [\"bad\"]}, \"bins\": 4");
        SitePolicy.read(file).withScripts(Set.of()).raisedTo(60).write(file);

        SitePolicy policy = SitePolicy.read(file);
        assertThat(policy.bins()).isEqualTo(4);
        assertThat(policy.outcomesOf(new DatasetName("loans"))).containsExactly("bad");
        assertThat(policy.outcomesOf(new DatasetName("cards"))).isEmpty();
        assertThat(SitePolicy.read(withOnLineThree("\"analysts\": []")).bins()).isEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "analysts": [], "outcome": {}                      | , line 3: there is no key "outcome". The nearest is "outcomes"
            "analyst": []                                      | , line 3: there is no key "analyst". The nearest is "analysts"
            "analysts": [], "Fold-Seeds": [], "bins": 1        | , line 3: there is no key "Fold-Seeds". The nearest is "fold_seeds"
            "bins": 8                                          | : "analysts" is missing
            "analysts": null                                   | , line 3: "analysts" must be a list
            "analysts": [], "bins": 1                          | : "bins" must be from 2 to 64, and is 1
            "analysts": [], "bins": 8.5                        | , line 3: "bins" must be a whole number
            "analysts": [], "bins": 1e12                       | , line 3: "bins" is too large
            "analysts": [], "bins": "many"                     | , line 3: "bins" must be a whole number
            "analysts": [], "outcomes": ["bad"]                | , line 3: "outcomes" must be an object, in braces
            "analysts": [], "outcomes": {"loans": "bad"}       | , line 3: "outcomes"."loans" must be a list
            "analysts": [], "outcomes": {"loans": [null]}      | , line 3: "outcomes"."loans"[0] cannot be null
            "analysts": [], "outcomes": {"loans": ["*"]}       | : "outcomes" takes no "*"
            "analysts": [], "outcomes": {"loans": ["a", "a"]}  | : "outcomes" must name each column of 'loans' once
            "analysts": [], "analysts": []                     | , line 3: Duplicate field 'analysts'
            "analysts": ["a" "b"]                              | , line 3: Unexpected character
            "analysts": [                                      | , line 3: Unexpected close marker
            "analysts": []} {                                  | , line 3: the file must hold one object
            """)
    void anErrorNamesTheFileAndTheCauseInTheOwnersTerms(String setting, String told) throws IOException {
        Path file = withOnLineThree(setting);
        assertThatThrownBy(() -> SitePolicy.read(file))
                .isInstanceOf(IOException.class)
                .hasMessageStartingWith(file + told)
                .message()
                .doesNotContain("org.", "java.", "SitePolicy", "Feature");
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
