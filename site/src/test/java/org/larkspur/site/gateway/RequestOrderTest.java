package org.larkspur.site.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.larkspur.protocol.Wire;

class RequestOrderTest {
    private final RequestOrder order = new RequestOrder();
    private final List<Runnable> waiting = new ArrayList<>();
    private final List<String> handled = new ArrayList<>();

    @Test
    void aShortJobPassesOtherJobsAndPlainBeats() {
        place("fit", step("fit"));
        place("beat", Wire.ToSite.newBuilder().setBeat(Wire.Beat.getDefaultInstance()));
        place("open", open("mean").setIsShort(true));
        place("step", step("mean").setIsShort(true));

        assertThat(finish()).containsExactly("open", "step", "fit", "beat");
    }

    @Test
    void itPassesNothingOfItsOwn() {
        place(
                "close",
                Wire.ToSite.newBuilder()
                        .setClose(
                                Wire.Close.newBuilder().setAttempt(stamp("mean").getAttempt())));
        place("open", open("mean").setIsShort(true));
        assertThat(finish()).containsExactly("close", "open");

        place("fit", step("fit"));
        place("step", step("mean").setIsShort(true));
        assertThat(finish()).endsWith("step", "fit");
    }

    @Test
    void itWaitsUntilTheLogAndThePublicationAreChecked() {
        for (Wire.Beat.Builder check : List.of(
                Wire.Beat.newBuilder().setAnchor(Wire.Anchor.getDefaultInstance()),
                Wire.Beat.newBuilder()
                        .setPublished(Wire.Beat.getDefaultInstance().getPublished()))) {
            place("check", Wire.ToSite.newBuilder().setBeat(check));
            place("step", step("mean").setIsShort(true));
            assertThat(finish()).endsWith("check", "step");
        }
    }

    @Test
    void listsOfHoldersAreStoredInOrder() {
        Wire.ToSite.Builder withHolders = open("mean").setIsShort(true);
        withHolders.getOpenBuilder().getHoldersBuilder().setRevision(2);
        place("older", open("fit"));
        place("newer", withHolders);

        assertThat(finish()).containsExactly("older", "newer");
    }

    private void place(String name, Wire.ToSite.Builder message) {
        order.place(message.build(), () -> handled.add(name)).ifPresent(waiting::add);
    }

    private List<String> finish() {
        waiting.forEach(Runnable::run);
        waiting.clear();
        return handled;
    }

    private static Wire.ToSite.Builder open(String job) {
        return Wire.ToSite.newBuilder().setOpen(Wire.Open.newBuilder().setStamp(stamp(job)));
    }

    private static Wire.ToSite.Builder step(String job) {
        return Wire.ToSite.newBuilder().setStep(Wire.Step.newBuilder().setStamp(stamp(job)));
    }

    private static Wire.Stamp stamp(String job) {
        return Wire.Stamp.newBuilder()
                .setAttempt(Wire.Attempt.newBuilder().setJob(job))
                .build();
    }
}
