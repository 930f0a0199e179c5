package io.cellgate.workload.report;

/** Something that a scenario did during a run, such as a fault. */
public record Event(double second, String description) {}
