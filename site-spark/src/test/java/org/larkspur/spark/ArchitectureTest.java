package org.larkspur.spark;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;
import org.larkspur.protocol.FatalErrors;

/** The command cannot see this module, so its rules are kept here. */
class ArchitectureTest {
    private static final JavaClasses MODULE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.larkspur.spark");

    @Test
    void nothingHereCanReachTheSitesBoundary() {
        noClasses()
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "org.larkspur.protocol..",
                                "org.larkspur.site.[gateway|boundary]..",
                                "org.larkspur.masked..",
                                "java.net..")
                        .and(not(equivalentTo(FatalErrors.class).as("FatalErrors, which only stops the process"))))
                .check(MODULE);
    }

    @Test
    void whatAddsUpAndWhatScansKnowNothingOfSpark() {
        noClasses()
                .that()
                .resideInAPackage("org.larkspur.spark.[gateway|worker|wire]")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.apache.spark..", "scala..")
                .check(MODULE);
    }

    @Test
    void noPackagesFormACircle() {
        slices().matching("org.larkspur.(**)").should().beFreeOfCycles().check(MODULE);
    }
}
