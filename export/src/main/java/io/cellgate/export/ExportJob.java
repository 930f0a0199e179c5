package io.cellgate.export;

import io.cellgate.export.cut.DurableCut;
import org.jspecify.annotations.Nullable;

/**
 * The stored identity of an unfinished export.
 *
<<<<<<< HEAD
 * @param startTime just before the cut was chosen, in ISO 8601; the value of NOW() in filters
||||||| 8202c94b
 * @param startTime when the cut was retained, in ISO 8601; the value of NOW() in filters
=======
 * @param startTime when the export started, in ISO 8601; the value of NOW() in filters
 * @param sinceCut the earlier cut of an incremental export
>>>>>>> patch
 */
record ExportJob(
<<<<<<< HEAD
    int version, long clusterId, String startTime, ExportDefinition definition, DurableCut cut) {
  /** Version 2 added the recovery epoch of each shard. */
  static final int VERSION = 2;
||||||| 8202c94b
    int version, long clusterId, String startTime, ExportDefinition definition, DurableCut cut) {
  static final int VERSION = 1;
=======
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
>>>>>>> patch
}
