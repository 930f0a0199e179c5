package io.cellgate.sql.catalog;

import io.cellgate.core.shard.ShardRequest;
import java.util.Arrays;

/** Identifies the requests of an {@link IndexBackfill} for tests in other packages. */
public final class BackfillRequests {
  private BackfillRequests() {}

  public static boolean isWriteRequest(ShardRequest request) {
    return Arrays.equals(
        request.program(),
        CatalogPrograms.Kind.WRITE_INDEX_ENTRIES.createRequest(0, new byte[0]).program());
  }
}
