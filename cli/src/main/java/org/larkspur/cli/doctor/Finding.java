package org.larkspur.cli.doctor;

import java.util.concurrent.Callable;
import org.larkspur.cli.CommandFailure;

/** The result of one check. */
record Finding(Verdict verdict, String subject, String detail) {
    enum Verdict {
        OK,
        WARNING,
        FAILED
    }

    static Finding ok(String subject, String detail) {
        return new Finding(Verdict.OK, subject, detail);
    }

    static Finding warning(String subject, String detail) {
        return new Finding(Verdict.WARNING, subject, detail);
    }

    static Finding failed(String subject, String detail) {
        return new Finding(Verdict.FAILED, subject, detail);
    }

    /** A check that cannot even be made has failed, and the others go on. */
    static Finding of(String subject, Callable<Finding> check) {
        try {
            return check.call();
        } catch (Exception e) {
            return failed(
                    subject,
                    CommandFailure.describe(e).map(CommandFailure::getMessage).orElse(e.toString()));
        }
    }
}
