package org.larkspur.protocol.codec;

import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.protocol.Wire;

/** Attempts, stamps and lineages on the wire. */
public final class Identifiers {
    private Identifiers() {}

    public static Wire.Attempt encode(AttemptId attempt) {
        return Wire.Attempt.newBuilder()
                .setJob(attempt.job().name())
                .setNumber(attempt.number())
                .build();
    }

    public static AttemptId decode(Wire.Attempt attempt) {
        return new AttemptId(new JobId(attempt.getJob()), attempt.getNumber());
    }

    public static Wire.Stamp encode(Stamp stamp) {
        return Wire.Stamp.newBuilder()
                .setAttempt(encode(stamp.attempt()))
                .setStep(stamp.step())
                .setTryNumber(stamp.tryNumber())
                .build();
    }

    public static Stamp decode(Wire.Stamp stamp) {
        return new Stamp(decode(stamp.getAttempt()), stamp.getStep(), stamp.getTryNumber());
    }

    public static Wire.Hash encode(Lineage lineage) {
        return Wire.Hash.newBuilder()
                .setA(lineage.a())
                .setB(lineage.b())
                .setC(lineage.c())
                .setD(lineage.d())
                .build();
    }

    public static Lineage decode(Wire.Hash hash) {
        return new Lineage(hash.getA(), hash.getB(), hash.getC(), hash.getD());
    }
}
