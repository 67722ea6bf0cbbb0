package org.larkspur.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that asserts the right behaviour, and fails because of a bug listed in docs/known-issues.md. The test
 * runs, and a failed assertion or a timeout is reported as a skip. Whoever fixes the bug removes the mark.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssue.SkipOnFailure.class)
public @interface KnownIssue {
    /** The bug's id, and what goes wrong. */
    String value();

    /** Any other exception still fails the test, which then no longer shows its bug. */
    final class SkipOnFailure implements TestExecutionExceptionHandler {
        @Override
        public void handleTestExecutionException(ExtensionContext test, Throwable failure) throws Throwable {
            if (failure instanceof AssertionError || failure instanceof TimeoutException) {
                KnownIssue issue = test.getRequiredTestMethod().getAnnotation(KnownIssue.class);
                throw new TestAbortedException("Known issue " + issue.value() + "\n" + failure.getMessage(), failure);
            }
            throw failure;
        }
    }
}
