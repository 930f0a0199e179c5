package io.cellgate.export;

import io.cellgate.export.cut.DurableCut;
import org.jspecify.annotations.Nullable;

/**
 * The stored identity of an unfinished export.
 *
 * @param startTime when the export started, in ISO 8601; the value of NOW() in filters
 * @param sinceCut the earlier cut of an incremental export
 */
record ExportJob(
    int version,
    long clusterId,
    String startTime,
    ExportDefinition definition,
    DurableCut cut,
    @Nullable DurableCut sinceCut) {
  static final int VERSION = 2;

  /** The stored progress of version 1 is that of a scan of the whole primary key. */
  boolean usesIndexes() {
    return version >= 2;
  }

  /** Returns whether the export renews and releases its cut, which a named cut outlives. */
  boolean ownsCut() {
    return definition.cutName() == null;
  }
}
