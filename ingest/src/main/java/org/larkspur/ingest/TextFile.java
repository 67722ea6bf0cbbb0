package org.larkspur.ingest;

import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;
import static org.apache.commons.io.ByteOrderMark.UTF_32BE;
import static org.apache.commons.io.ByteOrderMark.UTF_32LE;
import static org.apache.commons.io.ByteOrderMark.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.input.UnsynchronizedBufferedReader;

/** A file of delimited text, which may be compressed with gzip, as lists of cells. */
final class TextFile {
    private static final CsvFactory CSV =
            CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();

    private static final int BUFFER = 1 << 16;

    private TextFile() {}

    /** Whether the file's first bytes, as ISO 8859-1, are these. */
    static boolean startsWith(Path file, String magic) throws IOException {
        try (InputStream bytes = Files.newInputStream(file)) {
            return new String(bytes.readNBytes(magic.length()), StandardCharsets.ISO_8859_1).equals(magic);
        }
    }

    static BufferedReader open(Path file, Format format) throws IOException {
        BOMInputStream bytes = bytesOf(file);
        Charset charset = Charset.forName(Objects.requireNonNullElse(bytes.getBOMCharsetName(), format.charset()));
        return new BufferedReader(new InputStreamReader(bytes, charset.newDecoder()), BUFFER);
    }

    private static BOMInputStream bytesOf(Path file) throws IOException {
        boolean compressed = startsWith(file, "\u001f\u008b");
        InputStream bytes = Files.newInputStream(file);
        try {
            BOMInputStream marked = BOMInputStream.builder()
                    .setInputStream(compressed ? unpacked(bytes) : bytes)
                    .setByteOrderMarks(UTF_8, UTF_16LE, UTF_16BE, UTF_32LE, UTF_32BE)
                    .get();
            marked.getBOM();
            return marked;
        } catch (IOException e) {
            bytes.close();
            throw compressed ? new ZipException() : e;
        }
    }

    /** The JDK's own reader ends without a word at whatever follows a member and is not the start of another. */
    private static InputStream unpacked(InputStream bytes) throws IOException {
        return new ProxyInputStream(GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(bytes, BUFFER))
                .setDecompressConcatenated(true)
                .get()) {
            @Override
            protected void handleIOException(IOException e) throws IOException {
                throw new ZipException();
            }
        };
    }

    /** Nearly any bytes are text in an encoding such as Windows-1252, so reading UTF-8 by that setting would not fail. */
    static void requireStatedEncoding(Path file, Format format) throws IOException {
        if (Charset.forName(format.charset()).name().contains("UTF")) {
            return;
        }

        boolean beyondAscii = false;
        try (BOMInputStream bytes = bytesOf(file);
                Reader text = new InputStreamReader(bytes, StandardCharsets.UTF_8.newDecoder())) {
            char[] buffer = new char[BUFFER];
            for (int count = 0; count >= 0 && !bytes.hasBOM(); count = text.read(buffer)) {
                for (int at = 0; at < count; at++) {
                    beyondAscii |= buffer[at] > 0x7f;
                }
            }
        } catch (CharacterCodingException _) {
            requireOneEncoding(file, format);
            return;
        } catch (IOException e) {
            throw explained(e, format, 1);
        }
        if (beyondAscii) {
            throw new ImportException(
                    "it is text in UTF-8, but its format, or that of the version before, says %s. To read it, %s"
                            .formatted(format.charset(), Format.advice("encoding", "\"UTF-8\"")));
        }
    }

    /** Files that were joined may have Köln in the stated encoding, and further down in UTF-8, which would be read as KÃ¶ln. */
    private static void requireOneEncoding(Path file, Format format) throws IOException {
        Charset stated = Charset.forName(format.charset());
        if (!stated.canEncode() || stated.newEncoder().maxBytesPerChar() > 1) {
            return;
        }
        CharsetEncoder letters = stated.newEncoder();
        long line = 1;
        try (BOMInputStream bytes = bytesOf(file);
                BufferedReader lines =
                        new BufferedReader(new InputStreamReader(bytes, StandardCharsets.ISO_8859_1), BUFFER)) {
            for (String raw = lines.readLine(); raw != null && !bytes.hasBOM(); raw = lines.readLine(), line++) {
                String asUtf8 = new String(raw.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
                if (asUtf8.indexOf('\uFFFD') < 0
                        && asUtf8.chars().anyMatch(next -> next > 0x7f && letters.canEncode((char) next))) {
                    throw new ImportException(
                            "line %d is text in UTF-8, but other lines are not. Save it in one encoding, and %s"
                                    .formatted(line, Format.advice("encoding", "that one")));
                }
            }
        } catch (IOException e) {
            throw explained(e, format, line);
        }
    }

    /** An empty part may still have a byte-order mark or a line end, or be compressed. */
    static boolean isEmpty(Path file, Format format) throws IOException {
        try (BufferedReader text = open(file, format)) {
            int next = text.read();
            while (Character.isWhitespace(next)) {
                next = text.read();
            }
            return next < 0;
        } catch (IOException e) {
            throw explained(e, format, 1);
        }
    }

    /** With each quote within quotes doubled, however the file writes it. */
    static Reader withPlainQuotes(Reader text, Format format) {
        return format.escape() != null && format.escape() == '\\' ? new DoubledQuotes(text) : text;
    }

    static CsvParser parser(Reader text, char separator) throws IOException {
        CsvParser parser = CSV.createParser(text);
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
        return parser;
    }

    /** Puts the next row's cells in the list, unless the text has ended. */
    static boolean next(CsvParser parser, List<String> cells) throws IOException {
        cells.clear();
        boolean found = parser.nextToken() == JsonToken.START_ARRAY;
        while (found && parser.nextToken() == JsonToken.VALUE_STRING) {
            cells.add(parser.getText());
        }
        return found;
    }

    /** In the owner's terms, since a parser's own words may quote the data. */
    static IOException explained(IOException failure, Format format, long line) {
        if (failure instanceof CharacterCodingException) {
            return new ImportException("it is not text in %s, at or after line %d. Save it as UTF-8, or %s"
                    .formatted(
                            format.charset(), line, Format.advice("encoding", "its own, such as \"windows-1252\",")));
        } else if (failure instanceof JsonProcessingException) {
            return new ImportException(
                    "it is not CSV at or after line %d, where a quote is out of place. If quotes are written as \\\", %s"
                            .formatted(line, Format.advice("escape", "\"\\\\\"")));
        } else if (failure instanceof ZipException || failure instanceof EOFException) {
            return new ImportException(
                    "it is compressed, and is damaged or cut short, or has other bytes after its end");
        }
        return failure;
    }

    /** Within quotes, gives \" as "" and \\ as \. The parser's own escapes would also make N of \N, which is a null. */
    private static final class DoubledQuotes extends Reader {
        private final Reader text;
        private boolean quoted;
        private int pending = -1;

        DoubledQuotes(Reader text) {
            this.text = new UnsynchronizedBufferedReader(text);
        }

        @Override
        public int read(char[] into, int from, int length) throws IOException {
            for (int count = 0; count < length; count++) {
                int next = next();
                if (next < 0) {
                    return count == 0 ? -1 : count;
                }
                into[from + count] = (char) next;
            }
            return length;
        }

        private int next() throws IOException {
            int next = pending;
            pending = -1;
            if (next >= 0) {
                return next;
            }
            next = text.read();
            if (next == '\\' && quoted) {
                int escaped = text.read();
                pending = escaped == '\\' ? -1 : escaped;
                return escaped == '"' ? '"' : '\\';
            }
            quoted ^= next == '"';
            return next;
        }

        @Override
        public void close() throws IOException {
            text.close();
        }
    }
}
