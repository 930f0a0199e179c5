package io.cellgate.replication;

import io.cellgate.replication.log.TermStarts;

/**
 * What another log needs to tell whether it has a replica's commits, of which {@code last} is the
 * newest.
 */
public record CommittedHistory(EntryId last, TermStarts termStarts) {}
