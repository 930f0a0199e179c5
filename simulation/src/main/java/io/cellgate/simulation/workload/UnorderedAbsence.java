package io.cellgate.simulation.workload;

/**
 * A row that a locking statement of several pages found absent at READ COMMITTED. It need not fit
 * one snapshot with the statement's other reads.
 *
 * @param isMovable whether a concurrent write can move the row's index entry behind the scan, which
 *     then misses it, as in InnoDB
 */
public record UnorderedAbsence(Observation read, boolean isMovable) {}
