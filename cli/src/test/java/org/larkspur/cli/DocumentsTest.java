package org.larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.cli.main.Larkspur;
import picocli.CommandLine.Command;

/** Keeps the documents' links, class names and version true as the code changes, and the manual free of history. */
class DocumentsTest {
    private static final Path ROOT = Path.of("..");
    private static final Path JOURNAL = ROOT.resolve("journal");
    private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
    private static final Pattern CLASS_NAME = Pattern.compile("`(?:[a-z]+\\.)*((?:[A-Z][a-z0-9]+)+)(?:\\.\\w+)*`");
    private static final Pattern DECLARATION = Pattern.compile("\\b(?:class|record|interface|enum) (\\w+)");

    private static final Pattern METHOD = Pattern.compile("(?ms)^Method:.*?(?=\\n\\n|\\z)");
    private static final Pattern HISTORY = Pattern.compile(String.join(
            "|",
            "\\b(?=\\d*[a-f])(?=[a-f]*\\d)(?:[0-9a-f]{7,12}|[0-9a-f]{40})\\b",
            "(?i:\\b(?:previous|earlier|older|former|first|last|this)\\s+(?:release|commit)s?\\b)"));

    /** The pages that walk through the code. The others also name Python's classes and DML's constants. */
    private static final List<String> GUIDES = List.of(
            "CONTRIBUTING.md",
            "docs/accuracy.md",
            "docs/architecture.md",
            "docs/glossary.md",
            "docs/limits.md",
            "docs/partners.md",
            "docs/planner.md",
            "docs/recovery.md",
            "docs/rewrites.md",
            "docs/security.md",
            "docs/simulation.md");

    @Test
    void everyLinkLeadsToAFileAndItsHeading() throws IOException {
        List<String> broken = new ArrayList<>();
        for (String folder : List.of(".", "docs", "examples", "journal", "verification")) {
            for (Path page : pagesIn(ROOT.resolve(folder))) {
                for (String link : matches(LINK, page)) {
                    if (!resolves(page, link)) {
                        broken.add(page + ": " + link);
                    }
                }
            }
        }
        assertThat(broken).isEmpty();
    }

    @Test
    void theGuidesNameOnlyClassesThatExist() throws IOException {
        Set<String> declared = new HashSet<>();
        for (String module : matches(Pattern.compile("<module>(.*)</module>"), ROOT.resolve("pom.xml"))) {
            try (Stream<Path> files = Files.walk(ROOT.resolve(module).resolve("src"))) {
                for (Path source :
                        files.filter(file -> file.toString().endsWith(".java")).toList()) {
                    declared.addAll(matches(DECLARATION, source));
                }
            }
        }
        for (String guide : GUIDES) {
            assertThat(matches(CLASS_NAME, ROOT.resolve(guide)).stream().filter(name -> !declared.contains(name)))
                    .as(guide)
                    .isEmpty();
        }
    }

    @Test
    void theJournalsIndexListsEveryEntry() throws IOException {
        List<String> listed = matches(LINK, JOURNAL.resolve("INDEX.md"));
        assertThat(pagesIn(JOURNAL).stream()
                        .map(entry -> entry.getFileName().toString())
                        .filter(entry -> !listed.contains(entry)))
                .containsExactly("INDEX.md");
    }

    @Test
    void theManualNamesNoCommitAndNoOtherRelease() throws IOException {
        List<Path> manual = new ArrayList<>(pagesIn(ROOT.resolve("docs")));
        manual.addAll(List.of(ROOT.resolve("README.md"), ROOT.resolve("CONTRIBUTING.md")));
        List<String> history = new ArrayList<>();
        for (Path page : manual) {
            String text = METHOD.matcher(Files.readString(page)).replaceAll("");
            HISTORY.matcher(text).results().forEach(match -> history.add(page + ": " + match.group()));
        }
        assertThat(history).as("what belongs in CHANGELOG.md or the journal").isEmpty();
    }

    @Test
    void theManualStandsWithoutTheJournal() throws IOException {
        for (Path page : pagesIn(ROOT.resolve("docs"))) {
            assertThat(matches(LINK, page)).as(page.toString()).noneMatch(link -> link.contains("journal/"));
        }
    }

    @Test
    void theChangelogBeginsWithTheVersionThatIsBuilt() throws IOException {
        String version = matches(Pattern.compile("(?m)^## (\\S+)"), ROOT.resolve("CHANGELOG.md"))
                .getFirst();
        assertThat(matches(Pattern.compile("(?m)^  <version>(.*)</version>"), ROOT.resolve("pom.xml")))
                .containsExactly(version);
        assertThat(matches(Pattern.compile("(?m)^version = \"(.*)\""), ROOT.resolve("python/pyproject.toml")))
                .containsExactly(version);
        assertThat(Larkspur.class.getAnnotation(Command.class).version()).containsExactly("Larkspur " + version);
    }

    private static boolean resolves(Path page, String link) throws IOException {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
        if (!Files.exists(target)) {
            return false;
        }
        return parts.length == 1
                || matches(HEADING, target).stream()
                        .map(DocumentsTest::anchorOf)
                        .anyMatch(parts[1]::equals);
    }

    private static String anchorOf(String heading) {
        return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w\\- ]", "").replace(' ', '-');
    }

    private static List<Path> pagesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".md")).toList();
        }
    }

    private static List<String> matches(Pattern pattern, Path file) throws IOException {
        return pattern.matcher(Files.readString(file))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
