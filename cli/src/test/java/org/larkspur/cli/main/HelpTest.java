package org.larkspur.cli.main;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** The examples in the help are parsed, so that a renamed option cannot leave one behind. */
class HelpTest {
    /** The benchmark prints its own help, and completion is picocli's. */
    private static final Set<String> NOT_OURS = Set.of("bench", "generate-completion");

    static Stream<String> commands() {
        return Larkspur.commandLine().getSubcommands().keySet().stream().filter(name -> !NOT_OURS.contains(name));
    }

    @ParameterizedTest
    @MethodSource("commands")
    void aCommandHasExamplesThatParse(String name) {
        CommandLine command = Larkspur.commandLine().getSubcommands().get(name);

        assertThat(examplesOf(command))
                .anyMatch(words -> words[0].equals(command.getCommandName()))
                .allSatisfy(words -> Larkspur.commandLine().parseArgs(words));
    }

    @Test
    void soHasTheFirstPage() {
        assertThat(examplesOf(Larkspur.commandLine()))
                .isNotEmpty()
                .allSatisfy(words -> Larkspur.commandLine().parseArgs(words));
    }

    private static List<String[]> examplesOf(CommandLine command) {
        return Pattern.compile("larkspur ([^>&)\n]+)")
                .matcher(String.join(
                        "\n", command.getCommandSpec().usageMessage().footer()))
                .results()
                .map(example -> example.group(1).strip().split(" +"))
                .toList();
    }
}
