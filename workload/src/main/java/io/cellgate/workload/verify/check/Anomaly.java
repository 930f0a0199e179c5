package io.cellgate.workload.verify.check;

/** The kinds of violation, each with the promise that it breaks. */
public enum Anomaly {
  LOST_WRITE("1: no acknowledged write is lost"),
  ISOLATED_WRITE("1, 5: a cut-off site acknowledges no write"),
  PARTIAL_COMMIT("2: a transaction takes effect on all its shards or none"),
  FRACTURED_READ("2: a reader sees all of a transaction or none"),
  NON_REPEATABLE_READ("3: a transaction sees one cut"),
  OLDER_THAN_TOKEN("3: a token never reads older data"),
  STALE_CATALOG("3: a token covers the catalog"),
  STALE_REPLICA_READ("4: a replica read is within its staleness bound"),
  DIVERGENT_READ("5: every replica has one order of writes"),
  STALE_PRIMARY_READ("a primary read sees every acknowledged write"),
  STALE_STRONG_READ("a strong read or long snapshot sees every acknowledged write"),
  MISSED_ROUTER_WRITE("a read sees every write of its router"),
  ABORTED_WRITE("a definite error or a rollback has no effect"),
  DIRTY_READ("no write is visible before its commit"),
  MISSED_OWN_WRITE("a transaction sees its own writes"),
  DEPENDENCY_CYCLE("each transaction gets its isolation level"),
  LOST_LOCK("a transaction that lost a lock cannot commit"),
  BROKEN_GUARD("a lock that guards a decision on InnoDB guards it here"),
  JOB_NOT_DONE_ONCE("with SKIP LOCKED or NOWAIT, each job is done exactly once"),
  READER_CONFLICT("outside faults, a transaction without locks gets no 1213"),
  INVALID_CONTENT("each write takes effect once, and unchanged"),
  INDEX_MISMATCH("every index agrees with its table"),
  DDL_SIDE_EFFECT("DDL changes no other statement's result silently"),
  UNDOCUMENTED_ERROR("errors have the documented codes"),
  CLUSTER_FAILURE("no process exits, and the cluster recovers"),
  LOW_AVAILABILITY("requests are served"),
  LONG_OUTAGE("5: a shard's outage is bounded");

  private final String promise;

  Anomaly(String promise) {
    this.promise = promise;
  }

  public String getPromise() {
    return promise;
  }
}
