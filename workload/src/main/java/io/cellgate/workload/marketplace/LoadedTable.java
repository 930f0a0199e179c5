package io.cellgate.workload.marketplace;

import java.util.List;
import java.util.function.LongFunction;

/**
 * The rows that a table starts with. Its first column is the shard key, and starts the primary key.
 *
 * @param keyCount the values of that column, from 1
 * @param createRows returns the rows of one value in key order, as longs and strings without quotes
 */
public record LoadedTable(String name, long keyCount, LongFunction<List<Object[]>> createRows) {}
