package org.larkspur.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Rules;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.protocol.Wire;
import org.larkspur.site.boundary.Release;

/** What {@code docs/security.md} tells a reviewer of the code that runs at a site. */
class BoundaryTest {
    private static final JavaClasses SITE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.larkspur.gate", "org.larkspur.site", "org.larkspur.masked");

    private static final Path DOCS = Path.of("../docs");
    private static final Pattern LINK = Pattern.compile("]\\((\\.\\./[^)]*/src/main/[^)]*)\\)");
    private static final Pattern ROW = Pattern.compile("(?m)^\\|.*/src/main/.*\\| ([\\d,]+) \\|$");
    /** The lengths are round numbers, so that not every edit of the code needs one of the document. */
    private static final double LEEWAY = 0.1;

    @Test
    void onlyTheGateCanMakeAReleasableValue() {
        for (Class<?> releasable : List.of(Cleared.class, AdditiveShare.class)) {
            assertThat(releasable).isFinal();
            assertThat(releasable.getConstructors()).isEmpty();
            assertThat(releasable.getDeclaredMethods())
                    .noneMatch(method -> Modifier.isStatic(method.getModifiers()) && !method.isSynthetic());
        }
        assertThat(callers(Cleared.class, "<init>"))
                .containsExactly(
                        "AuditedTable", "ClearedDigest", "OutcomeRules", "PartRules", "ReleaseGate", "SampleAudit");
        assertThat(callers(AdditiveShare.class, "<init>")).containsExactly("JoinedGate", "JointGate");
        noClasses()
                .should()
                .dependOnClassesThat()
                .resideInAPackage("java.lang.reflect")
                .check(SITE);
    }

    @Test
    void cellsReachAMessageInOnePlace() {
        assertThat(callers(Wire.FromSite.class, "newBuilder")).containsExactly("OutgoingMessage");
        assertThat(callers(Wire.Answer.class, "newBuilder")).containsExactly("OutgoingMessage");
        assertThat(callers(Wire.Share.class, "newBuilder")).containsExactly("JoinedGate", "JointGate");
        assertThat(callers(Release.class, "<init>|aggregate"))
                .containsExactly("OutgoingMessage", "PeerSession", "Release");
    }

    @Test
    void noRuleIsAppliedOutsideTheGate() {
        noClasses()
                .that()
                .resideOutsideOfPackage("org.larkspur.gate..")
                .should()
                .callMethodWhere(
                        describe(
                                "it applies one of rules 3 to 6",
                                call -> call.getTargetOwner().isEquivalentTo(Rules.class)
                                        && !call.getName()
                                                .matches(
                                                        "threshold|rowsPerPerson|forPeopleWith|stricterOf|allowsChange|equals|hashCode")))
                .check(SITE);
    }

    @Test
    void theReadingListIsAsLongAsItSays() throws IOException {
        List<MatchResult> rows = ROW.matcher(readingList()).results().toList();
        assertThat(rows).isNotEmpty();
        for (MatchResult row : rows) {
            long lines = 0;
            for (Path file : filesIn(row.group())) {
                lines += Files.readAllLines(file).size();
            }
            assertThat(stated(row)).as(row.group()).isCloseTo(lines, within((long) (LEEWAY * lines)));
        }
        assertThat(readingList())
                .contains(String.format(
                        Locale.ROOT,
                        "**%,d lines**",
                        rows.stream().mapToLong(BoundaryTest::stated).sum()));
    }

    @Test
    void theReadingListHasEveryClassThatUsesTheGateOrWritesTheLog() throws IOException {
        List<String> listed =
                filesIn(readingList()).stream().map(Path::toString).toList();
        Set<String> missing = new TreeSet<>();
        for (JavaClass type : SITE) {
            String file = type.getName().replaceFirst("\\$.*", "").replace('.', '/') + ".java";
            if (touchesTheBoundary(type) && listed.stream().noneMatch(path -> path.endsWith(file))) {
                missing.add(file);
            }
        }
        assertThat(missing).isEmpty();
    }

    /** Merely to pass a verdict or a refusal along is not enough. */
    private static boolean touchesTheBoundary(JavaClass type) {
        return type.getPackageName().startsWith("org.larkspur.gate")
                || type.getCodeUnitAccessesFromSelf().stream()
                        .map(call -> call.getTargetOwner().getName().replaceFirst("^org.larkspur.", ""))
                        .anyMatch(
                                owner -> owner.matches("site.boundary.Release|gate.(?!view|Rules|Verdict|Declined).*"));
    }

    private static Set<String> callers(Class<?> owner, String names) {
        Set<String> callers = new TreeSet<>();
        for (JavaClass type : SITE) {
            if (type.getCodeUnitAccessesFromSelf().stream()
                    .anyMatch(call -> call.getTargetOwner().isEquivalentTo(owner)
                            && call.getName().matches(names))) {
                callers.add(type.getName().replaceAll(".*\\.|\\$.*", ""));
            }
        }
        return callers;
    }

    private static String readingList() throws IOException {
        return Files.readString(DOCS.resolve("security.md"))
                .split("## A reviewer's reading list", 2)[1]
                .split("\n## ", 2)[0];
    }

    private static long stated(MatchResult row) {
        return Long.parseLong(row.group(1).replace(",", ""));
    }

    /** A link to a folder stands for its own files, without those of its subfolders. */
    private static List<Path> filesIn(String text) throws IOException {
        List<Path> files = new ArrayList<>();
        for (MatchResult link : LINK.matcher(text).results().toList()) {
            try (Stream<Path> found = Files.walk(DOCS.resolve(link.group(1)), 1)) {
                found.filter(Files::isRegularFile).forEach(files::add);
            }
        }
        return files;
    }
}
