package io.cellgate.workload.verify.history;

/** What the clients of the guards record. */
public sealed interface GuardEvent extends Event permits GuardedWrite, GuardedWrite.FinalEntries {}
