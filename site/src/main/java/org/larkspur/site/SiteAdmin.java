package org.larkspur.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.boundary.MissingLine;
import org.larkspur.site.boundary.RecordedLoss;
import org.larkspur.site.store.PublishRequest;
import org.larkspur.site.store.Published;
import org.larkspur.site.store.Secret;

/** What a site's operator does to it. Whoever can read the site's secret may publish; nobody else can. */
public final class SiteAdmin {
    static final String PATH = "/publish";

    private static final Duration RETRY = Duration.ofMillis(200);
    /** A site that was started a moment ago has not opened its port yet. */
    private static final Duration TIME_TO_LISTEN = Duration.ofSeconds(15);

    private SiteAdmin() {}

    /**
     * Returns once the running site has recorded the new version, and new jobs will pin it. If it adds a dataset, that
     * takes a leader's confirmation too.
     *
     * @throws ImportException if the site refuses the folder, in which case nothing has changed
     */
    public static Published publish(SiteConfig config, PublishRequest asked) throws IOException {
        String request = RequestText.of(asked);
        long deadline = System.nanoTime() + TIME_TO_LISTEN.toNanos();
        while (true) {
            try {
                Optional<Published> published = ask(config, request);
                if (published.isPresent()) {
                    return published.get();
                }
            } catch (ConnectException e) {
                if (System.nanoTime() - deadline > 0) {
                    throw new IOException(config.name() + " is not running", e);
                }
            }
            pause();
        }
    }

    /**
     * Lets a site that has lost lines of its boundary log serve again, once the log says so. The site must be stopped.
     *
     * @return the number of the line that records the loss
     */
    public static long recordLogLoss(SiteConfig config, String reason) throws IOException {
        try (FileChannel lock =
                FileChannel.open(SiteMain.lockFileOf(config), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new IOException(config.name() + " is running; stop it first");
            }
            RecordedLoss loss = new RecordedLoss(config.site(), config.boundaryLog(), config.boundaryLogCopy());
            MissingLine noted = new MissingLine(config.markDir());
            LogHead line = config.keptSegments().loss().isPresent()
                    ? loss.writeKnown(noted.read(), reason)
                    : loss.write(noted.read(), reason);
            // If the log is put back once more, the next loss must not take the same number.
            noted.note(line);
            return line.seq();
        }
    }

    static String proof(SiteConfig config, String request) throws IOException {
        return "Bearer " + HexFormat.of().formatHex(new Secret(config.siteSecret()).derive("publish " + request));
    }

    /** Empty while the site is starting. */
    private static Optional<Published> ask(SiteConfig config, String request) throws IOException {
        URI address = URI.create(
                "http://" + config.http().host() + ":" + config.http().port() + PATH);
        HttpURLConnection call = (HttpURLConnection) address.toURL().openConnection(Proxy.NO_PROXY);
        try {
            call.setRequestProperty("Authorization", proof(config, request));
            call.setDoOutput(true);
            try (OutputStream body = call.getOutputStream()) {
                body.write(request.getBytes(UTF_8));
            }
            return switch (call.getResponseCode()) {
                case HttpURLConnection.HTTP_OK -> Optional.of(published(text(call.getInputStream())));
                case HttpURLConnection.HTTP_UNAVAILABLE -> Optional.empty();
                case HttpURLConnection.HTTP_BAD_REQUEST -> throw new ImportException(text(call.getErrorStream()));
                case HttpURLConnection.HTTP_CONFLICT -> throw new IOException(text(call.getErrorStream()));
                default -> throw new IOException(config.name() + " could not publish: " + text(call.getErrorStream()));
            };
        } finally {
            call.disconnect();
        }
    }

    private static Published published(String reply) {
        String[] parts = reply.split("\n", 2);
        return new Published(new DataVersion(parts[0]), parts[1]);
    }

    private static String text(InputStream body) throws IOException {
        return body == null ? "" : new String(body.readAllBytes(), UTF_8);
    }

    private static void pause() throws InterruptedIOException {
        try {
            Thread.sleep(RETRY);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
