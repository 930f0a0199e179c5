package io.cellgate.simulation.workload;

/** The address of one list. */
public record Row(int shard, int key) {}
