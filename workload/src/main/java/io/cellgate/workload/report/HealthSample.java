package io.cellgate.workload.report;

/**
 * The processes that a scenario has not faulted, at one time.
 *
 * @param lagMillis how far the most lagging node's closed position is behind its clock
 * @param cutAgeMillis how far the oldest site cut is behind its router's clock
 * @param inDoubtMillis the age of the oldest undecided transaction
 * @param waitingReadCount over all nodes
 * @param termSum the sum of the shards' terms, which every election raises
 * @param routerThreadCount of the router with the most
 * @param routerResidentMebibytes of the router with the most
 * @param busyCoreCount since the previous sample
 */
public record HealthSample(
    double second,
    long lagMillis,
    long cutAgeMillis,
    long inDoubtMillis,
    long waitingReadCount,
    long termSum,
    long routerThreadCount,
    long routerResidentMebibytes,
    double busyCoreCount) {}
