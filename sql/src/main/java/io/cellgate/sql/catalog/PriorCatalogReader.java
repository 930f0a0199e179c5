package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.PriorState;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.ShardView;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the catalog that preceded DDL in doubt, which blocks {@link CatalogReader}. The result is
 * what a router that ran before that DDL has cached, and as outdated.
 */
final class PriorCatalogReader {
  private static final long NO_DDL_IN_DOUBT = 0;

  private final ShardSession session;
  private final int shard;
  private final Callback<Optional<Catalog>> callback;
  private final CatalogObjects objects = new CatalogObjects();

  /** {@code callback} gets no catalog unless the same DDL is in doubt for all pages. */
  PriorCatalogReader(ShardSession session, int shard, Callback<Optional<Catalog>> callback) {
    this.session = session;
    this.shard = shard;
    this.callback = callback;
  }

  void start() {
    requestPage(null, NO_DDL_IN_DOUBT);
  }

  /** A page with a continuation would wait for all of the shard's undecided transactions. */
  private void requestPage(byte @Nullable [] startKey, long previousPosition) {
    session.execute(
        List.of(
            CatalogPrograms.Kind.READ_PRIOR_CATALOG.createRequest(
                shard, new ByteWriter().writeNullableBytes(startKey).toByteArray())),
        Callback.of(
            pages -> acceptPage(new ByteReader(pages.getFirst().output()), previousPosition),
            callback::onFailure));
  }

  private void acceptPage(ByteReader reader, long previousPosition) {
    long position = reader.readLong();
    if (position == NO_DDL_IN_DOUBT
        || (previousPosition != NO_DDL_IN_DOUBT && position != previousPosition)) {
      callback.onSuccess(Optional.empty());
      return;
    }
    long generation = reader.readVarLong();
    byte[] nextKey = reader.readNullableBytes();
    try {
      objects.addEntries(reader, Catalog.createInitial());
    } catch (DatabaseException unknownFormat) {
      callback.onFailure(unknownFormat);
      return;
    }
    if (nextKey == null) {
      callback.onSuccess(Optional.of(new Catalog(generation, position, objects)));
    } else {
      requestPage(nextKey, position);
    }
  }

  /** The shard program. A page holds a position, the generation, the next key and the entries. */
  static byte @Nullable [] readPage(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    PriorState prior = view.findPriorState(CatalogKeys.GENERATION_KEY);
    // A dry run has no prior state, and must read the same keys so that the node loads them.
    KeyValueReader source = prior == null ? view : prior.reader();
    long generation = CatalogKeys.decodeNumber(source.get(CatalogKeys.GENERATION_KEY));
    ByteWriter entries = new ByteWriter();
    byte[] nextKey =
        CatalogReader.writeObjects(
            source,
            new ByteReader(arguments).readNullableBytes(),
            CatalogReader.MAX_PAGE_BYTES,
            entries);
    output.writeLong(prior == null ? NO_DDL_IN_DOUBT : prior.position());
    if (prior != null) {
      output.writeVarLong(generation).writeNullableBytes(nextKey).writeRaw(entries.toByteArray());
    }
    return null;
  }
}
