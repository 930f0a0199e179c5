package io.cellgate.router.statistics;

import org.jspecify.annotations.Nullable;

/** Identifies the statements that differ only in their values, in one current database. */
public record Digest(@Nullable String database, String text) {}
