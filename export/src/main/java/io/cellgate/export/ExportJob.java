package io.cellgate.export;

import io.cellgate.export.cut.DurableCut;

/**
 * The stored identity of an unfinished export.
 *
 * @param startTime just before the cut was chosen, in ISO 8601; the value of NOW() in filters
 */
record ExportJob(
    int version, long clusterId, String startTime, ExportDefinition definition, DurableCut cut) {
  /** Version 2 added the recovery epoch of each shard. */
  static final int VERSION = 2;
}
