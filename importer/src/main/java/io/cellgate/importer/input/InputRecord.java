package io.cellgate.importer.input;

import org.jspecify.annotations.Nullable;

/**
 * One row of a file.
 *
 * @param number its first line in a CSV file, or its rank in a Parquet file; from 1
 * @param fields what {@link FieldConverter} takes
 * @param byteCount about the size of its values
 */
public record InputRecord(long number, @Nullable Object[] fields, int byteCount) {}
