package org.larkspur.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.larkspur.site.store.PublishRequest;

class RequestTextTest {
    private static final LocalDate MARCH = LocalDate.of(2025, 3, 31);

    @Test
    void aRequestArrivesAsItWasSent() throws IOException {
        for (PublishRequest.Mode mode : PublishRequest.Mode.values()) {
            PublishRequest request =
                    new PublishRequest(Optional.of(Path.of("/srv/new --erase loans")), mode, Optional.of(MARCH), true);
            assertThat(RequestText.parse(RequestText.of(request))).isEqualTo(request);
        }
        assertThat(RequestText.parse(RequestText.of(PublishRequest.dating(MARCH))))
                .isEqualTo(PublishRequest.dating(MARCH));
    }

    @Test
    void anUnknownFlagIsNotPassedOver() {
        assertThatThrownBy(() -> RequestText.parse("--later /srv/loans")).hasMessageContaining("does not know --later");
    }
}
