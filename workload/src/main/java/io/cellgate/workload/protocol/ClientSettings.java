package io.cellgate.workload.protocol;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link Connector} logs in.
 *
 * @param authorityFile the certificate that must have signed a router's, or null for no TLS
 */
public record ClientSettings(String user, String password, @Nullable Path authorityFile) {}
