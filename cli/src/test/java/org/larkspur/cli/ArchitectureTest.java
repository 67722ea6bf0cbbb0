package org.larkspur.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules that keep a lender's security review short. */
class ArchitectureTest {
    private static final JavaClasses LARKSPUR = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.larkspur");

    @ParameterizedTest(name = "{0} sees only {1}")
    @CsvSource({
        "algebra, algebra",
        "kernels, algebra",
        "language, algebra|kernels",
        "planner, algebra|kernels|language",
        "accuracy, algebra|kernels|language|planner",
        "protocol, algebra|kernels",
        "gate, algebra|kernels|protocol",
        "ingest, algebra",
        "site, algebra|kernels|protocol|gate|ingest",
        "masked, algebra|kernels|protocol|gate|ingest|site",
        "coordinator, algebra|kernels|language|planner|accuracy|protocol"
    })
    void aModuleSeesOnlyTheModulesThatItMay(String module, String visible) {
        noClasses()
                .that()
                .resideInAPackage("org.larkspur." + module + "..")
                .should()
                .dependOnClassesThat(resideInAPackage("org.larkspur..")
                        .and(not(resideInAPackage("org.larkspur.[" + module + "|" + visible + "].."))))
                .check(LARKSPUR);
    }

    @Test
    void noPackagesFormACircle() {
        slices().matching("org.larkspur.(**)").should().beFreeOfCycles().check(LARKSPUR);
    }

    @Test
    void planningAndArithmeticTouchNeitherFilesNorTheNetwork() {
        noClasses()
                .that()
                .resideInAPackage("org.larkspur.[algebra|kernels|language|planner|accuracy|gate]..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net..", "java.sql..")
                .check(LARKSPUR);
    }

    @Test
    void whatReadsRowsCannotReachTheNetwork() {
        noClasses()
                .that()
                .resideInAnyPackage("org.larkspur.ingest..", "org.larkspur.site.[scan|moments|memory|store]..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "io.grpc..", "org.larkspur.protocol.link..")
                .check(LARKSPUR);
    }

    @Test
    void inASiteOnlyTheOutboxHoldsALink() {
        noClasses()
                .that()
                .resideInAPackage("org.larkspur.site..")
                .and()
                .doNotHaveSimpleName("Outbox")
                .should()
                .dependOnClassesThat()
                .haveFullyQualifiedName("org.larkspur.protocol.link.Link")
                .check(LARKSPUR);
    }

    @Test
    void classesAreNamedInTheWordsOfTheDomain() {
        classes().should().haveNameNotMatching(".*(Manager|Helper|Utils?)").check(LARKSPUR);
    }

    @Test
    void noTwoTopLevelClassesShareAName() {
        assertThat(LARKSPUR.stream()
                        .filter(JavaClass::isTopLevelClass)
                        .map(JavaClass::getSimpleName)
                        .filter(name -> !name.equals("package-info")))
                .doesNotHaveDuplicates();
    }

    @Test
    void everyPackageSaysWhatItIsFor() {
        Set<String> packages = LARKSPUR.stream().map(JavaClass::getPackageName).collect(Collectors.toSet());
        assertThat(packages).isNotEmpty().allSatisfy(name -> {
            Path sources = Path.of("..", name.split("\\.")[2], "src/main/java", name.replace('.', '/'));
            if (Files.isDirectory(sources)) {
                assertThat(sources.resolve("package-info.java")).exists();
            }
        });
    }
}
