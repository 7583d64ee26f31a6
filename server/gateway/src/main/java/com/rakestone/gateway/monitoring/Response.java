package com.rakestone.gateway.monitoring;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import tools.jackson.databind.json.JsonMapper;

/** One HTTP response. Several connections can share it, so {@code body} is never modified. */
@SuppressWarnings("ArrayRecordComponent")
record Response(int statusCode, String contentType, byte[] body) {
    static final String JSON_TYPE = "application/json";
    static final Response UNAUTHORIZED =
            ofText(HttpURLConnection.HTTP_UNAUTHORIZED, "the bearer token is not a current view key of this cluster");

    static Response ofText(int statusCode, String line) {
        return new Response(statusCode, "text/plain; charset=utf-8", (line + "\n").getBytes(StandardCharsets.UTF_8));
    }

    static Response ofJson(JsonMapper mapper, Object value) {
        return new Response(HttpURLConnection.HTTP_OK, JSON_TYPE, mapper.writeValueAsBytes(value));
    }

    /** Returns the resource {@code name}, which is in this package unless it starts with a slash. */
    static Response ofResource(String name, String mediaType) {
        try (InputStream input = Objects.requireNonNull(Response.class.getResourceAsStream(name), name)) {
            return new Response(HttpURLConnection.HTTP_OK, mediaType + "; charset=utf-8", input.readAllBytes());
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read the resource " + name, cause);
        }
    }
}
