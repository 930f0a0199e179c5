package io.cellgate.core.shard;

/** A program of a schema job. Other background work does not yield to it. */
@FunctionalInterface
public interface BackgroundProgram extends ShardProgram {}
