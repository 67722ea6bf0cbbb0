package org.larkspur.site.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A file of random bytes, from which a separate key is derived for each use. */
public record Secret(Path file) {
    private static final int LEAST_BYTES = 16;

    /** 32 bytes that depend on the secret and the text, and reveal neither. */
    public byte[] derive(String text) throws IOException {
        byte[] secret = Files.readAllBytes(file);
        if (secret.length < LEAST_BYTES) {
            throw new IOException(file + " must hold at least " + LEAST_BYTES + " random bytes");
        }
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
            return mac.doFinal(text.getBytes(StandardCharsets.UTF_8));
        } catch (GeneralSecurityException e) {
            throw new AssertionError(e);
        }
    }

    /** Each input is one block of 16 bytes, so this is AES as a keyed function, and not a mode of encryption. */
    Cipher blockHash(String purpose) throws IOException {
        try {
            Cipher aes = Cipher.getInstance("AES/ECB/NoPadding");
            aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(derive(purpose), "AES"));
            return aes;
        } catch (GeneralSecurityException e) {
            throw new AssertionError(e);
        }
    }
}
