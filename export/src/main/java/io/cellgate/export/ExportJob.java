package io.cellgate.export;

import io.cellgate.export.cut.DurableCut;
import org.jspecify.annotations.Nullable;

/**
 * The stored identity of an unfinished export.
 *
 * @param startTime just before the cut was chosen, in ISO 8601; the value of NOW() in filters
 * @param sinceCut the earlier cut of an incremental export
 */
record ExportJob(
    int version,
    long clusterId,
    String startTime,
    ExportDefinition definition,
    DurableCut cut,
    @Nullable DurableCut sinceCut) {
  /** Version 2 added the recovery epoch of each shard, and 3 index scans and named cuts. */
  static final int VERSION = 3;

  /** The stored progress of versions 1 and 2 is that of a scan of the whole primary key. */
  boolean usesIndexes() {
    return version >= 3;
  }

  /** Returns whether the export renews and releases its cut, which a named cut outlives. */
  boolean ownsCut() {
    return definition.cutName() == null;
  }
}
