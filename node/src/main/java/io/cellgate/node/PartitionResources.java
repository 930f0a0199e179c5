package io.cellgate.node;

import io.cellgate.core.runtime.Partition;
import io.cellgate.node.read.ReadQueue;
import io.cellgate.node.service.SliceQueue;
import io.cellgate.storage.RowCache;

/** What the replicas of one partition share. The tasks of its queues can run in parallel phases. */
record PartitionResources(
    Partition loop,
    ReadQueue readQueue,
    SliceQueue primaryQueue,
    SliceQueue applyQueue,
    RowCache rowCache) {}
