package io.cellgate.router.session;

import io.cellgate.core.auth.PasswordHash;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link SqlServer}.
 *
 * @param tls null if the server does not offer TLS
 * @param readLog the file that records each read, or null for none
 */
public record SqlServerOptions(
    long clusterId,
    String routerId,
    PasswordHash rootPassword,
    @Nullable SslContext tls,
    boolean requireTls,
    SessionLimits limits,
    @Nullable Path readLog,
    RouterPeers peers) {}
