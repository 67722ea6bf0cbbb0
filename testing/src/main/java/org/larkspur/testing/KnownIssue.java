package org.larkspur.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that asserts the right behaviour, and fails because of a bug in the README's known issues. The test runs, and
 * the bug's own symptom is reported as a skip. Any other failure fails it, and so does a pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssue.SkipOnSymptom.class)
public @interface KnownIssue {
    /** The bug's id, and what goes wrong. */
    String value();

    /** A pattern for the message of the assertion that shows the bug. */
    String symptom();

    final class SkipOnSymptom implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
                throws Throwable {
            KnownIssue issue = call.getExecutable().getAnnotation(KnownIssue.class);
            try {
                test.proceed();
            } catch (AssertionError failure) {
                String message = String.valueOf(failure.getMessage());
                throw Pattern.compile(issue.symptom()).matcher(message).find()
                        ? new TestAbortedException("Known issue " + issue.value() + "\n" + message, failure)
                        : failure;
            }
            throw new AssertionError("The test no longer shows " + issue.value());
        }
    }
}
