package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.BUREAU;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.scalar;
import static org.larkspur.cli.links.Questions.scoreOf;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.PinnedVersionLost;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Messages;

/** A step whose lease ends during its scan gets a reply, unless it was a leader that ended the lease. */
@Timeout(60)
class EndedLeaseTest {
    private Simulation world;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasureEndsTheJobWhoseStepItCutsShortAndNoLink(boolean atThePartner) throws Exception {
        TestSite site = atThePartner ? world.partner : world.lender1;
        DatasetName dataset = atThePartner ? BUREAU : LOANS;
        Federation job = world.open("job", dataset);
        List<Connection> links = List.copyOf(world.connections);
        Callable<?> erase = () -> {
            site.eraseAllBut(1);
            world.advance(2);
            return null;
        };

        assertThatThrownBy(() -> world.askWhile(site, erase, job, scoreOf(dataset)))
                .isInstanceOf(PinnedVersionLost.class);

        assertThat(site.lines())
                .as("nothing of the erased version leaves")
                .noneMatch(line -> line.get("kind").asText().equals("aggregate"));
        assertThat(world.connections).isEqualTo(links);
        assertThat(world.ask(world.open("next", dataset), scoreOf(dataset))).startsWith(scalar(TestSite.sum(0, 1)));
    }

    @Test
    void aStepWhoseLeaseLapsesIsAskedAgain() throws Exception {
        Federation job = world.open("job", LOANS);
        Callable<?> lapse = () -> {
            world.spoil = EndedLeaseTest::renewNoLease;
            world.advance(40);
            world.spoil = _ -> {};
            return null;
        };

        assertThat(world.askWhile(world.lender1, lapse, job, scoreOf(LOANS)))
                .containsExactly(scalar(TestSite.sum(0, 0)), scalar(TestSite.sum(0, 0)));
        assertThat(world.lender1.passes).hasValue(2);
    }

    @Test
    void aStepThatItsLeaderHasClosedGetsNoReply() throws Exception {
        Federation job = world.open("job", LOANS);
        TestSite site = world.lender1;
        site.scansUntil = new CompletableFuture<>();
        var _ = world.asking(job, scoreOf(LOANS));
        world.until(() -> site.scansUntil.getNumberOfDependents() > 0);
        world.sentBy.get(site.id).clear();

        job.close();
        world.advance(1);
        site.scansUntil.complete(null);
        world.until(() -> site.evaluator.gauges().consumers() == 0);
        world.advance(2);

        assertThat(world.sentBy.get(site.id))
                .noneMatch(bytes -> Messages.parse(Wire.FromSite.getDefaultInstance(), bytes)
                        .hasReply());
    }

    private static void renewNoLease(Connection link) {
        for (int left = link.toSite.size(); left > 0; left--) {
            link.toSite.add(withoutLeases(link.toSite.remove()));
        }
    }

    private static ByteString withoutLeases(ByteString bytes) {
        Wire.ToSite.Builder message = Messages.parse(Wire.ToSite.getDefaultInstance(), bytes).toBuilder();
        if (!message.hasBeat()) {
            return bytes;
        }
        message.getBeatBuilder().clearLeases().clearVersions();
        return message.build().toByteString();
    }
}
