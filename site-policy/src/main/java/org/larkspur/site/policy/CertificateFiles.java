package org.larkspur.site.policy;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.site.store.SiteStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the certified groups of stored columns on disk, for the versions that new jobs pin, so that a restart costs no pass. It is only a cache: a file
 * that cannot be written is left out, and one that fails its checksum is made again.
 */
public final class CertificateFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateFiles.class);
    /** Raise it when the rules of certification change. */
    private static final int RULES = 5;

    private static final ObjectMapper JSON = JsonMapper.builder()
            .visibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
            .build();

    private final Supplier<Path> folder;
    private final Supplier<List<DataVersion>> current;

    CertificateFiles(Supplier<Path> folder, Supplier<List<DataVersion>> current) {
        this.folder = folder;
        this.current = current;
    }

    public static CertificateFiles in(SiteStore store) {
        CertificateFiles files = new CertificateFiles(
                () -> store.derivedFrom(store.current().version()).resolve("certified"), store::inService);
        files.dropOldVersions();
        store.onPublish(files::dropOldVersions);
        return files;
    }

    Optional<CertifiedGroups> read(GroupedVariable subject) {
        return fileOf(subject).filter(Files::exists).flatMap(file -> {
            try (InputStream stored = Files.newInputStream(file);
                    InputStream in = new GZIPInputStream(stored)) {
                return Optional.of(JSON.readValue(in.readAllBytes(), CertifiedGroups.class));
            } catch (IOException e) {
                LOG.warn("{} cannot be read, so its groups are certified again", file);
                return Optional.empty();
            }
        });
    }

    synchronized void write(GroupedVariable subject, CertifiedGroups groups) {
        fileOf(subject).ifPresent(file -> {
            try {
                Path draft = Files.createDirectories(file.getParent()).resolve("draft");
                try (OutputStream stored = Files.newOutputStream(draft);
                        OutputStream out = new GZIPOutputStream(stored)) {
                    out.write(JSON.writeValueAsBytes(groups));
                }
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException e) {
                LOG.warn("Certified groups are kept only in memory: {}", e.toString());
            }
        });
    }

    private synchronized void dropOldVersions() {
        if (!Files.isDirectory(folder.get())) {
            return;
        }
        try (DirectoryStream<Path> all = Files.newDirectoryStream(folder.get())) {
            for (Path file : all) {
                if (current.get().stream()
                        .map(CertificateFiles::prefixOf)
                        .noneMatch(file.getFileName().toString()::startsWith)) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            LOG.warn("The certified groups of old versions stay on disk: {}", e.toString());
        }
    }

    /** Empty for what any job can make up, such as a score, or a cohort at a site that admits any script. */
    private Optional<Path> fileOf(GroupedVariable subject) {
        // First, so that an erasure meanwhile leaves this the old version's folder.
        Path files = folder.get();
        DataVersion version = subject.division().snapshot().version().whole();
        if (!subject.isGuarded()
                || !subject.asked().isEmpty()
                || StoredColumn.of(subject.variable()).isEmpty()
                || !current.get().contains(version)) {
            return Optional.empty();
        }
        String name = RULES + " " + subject.lineage();
        return Optional.of(files.resolve(prefixOf(version) + Sha256.hex(name) + ".json.gz"));
    }

    private static String prefixOf(DataVersion version) {
        return Sha256.hex(version.name()).substring(0, 16) + "-";
    }
}
