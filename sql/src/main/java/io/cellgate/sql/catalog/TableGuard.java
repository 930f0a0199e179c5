package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import org.jspecify.annotations.Nullable;

/** The version of a table that a program was planned for. */
public final class TableGuard {
  /** Set in the encoded table id. Needs cluster version 9, as the binlog does. */
  private static final long BEFORE_IMAGES_FLAG = 1L << 62;

  private final long tableId;
  private final long version;
  private final byte[] key;
  private final byte[] value;

  /** The prefix of the table's rows if writes must record their before images, else null. */
  private final byte @Nullable [] imagePrefix;

  public TableGuard(long tableId, long version) {
    this(tableId, version, false);
  }

  /** {@code keepsBeforeImages} changes only together with the version. */
  TableGuard(long tableId, long version, boolean keepsBeforeImages) {
    this.imagePrefix =
        keepsBeforeImages ? Keys.getIndexPrefix(tableId, IndexDefinition.PRIMARY_ID) : null;
    this.tableId = tableId;
    this.version = version;
    this.key = CatalogKeys.getVersionKey(tableId);
    this.value = CatalogKeys.encodeNumber(version);
  }

  /** Fails with SCHEMA_CHANGED unless the table has this version in {@code view}. */
  public void require(ShardView view) {
    view.requireValue(key, value);
    if (imagePrefix != null) {
      view.keepBeforeImages(imagePrefix);
    }
  }

  public boolean keepsBeforeImages() {
    return imagePrefix != null;
  }

  public boolean isSameVersion(TableGuard other) {
    return tableId == other.tableId && version == other.version;
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(keepsBeforeImages() ? tableId ^ BEFORE_IMAGES_FLAG : tableId)
        .writeVarLong(version);
  }

  public static TableGuard readFrom(ByteReader reader) {
    long encodedId = reader.readVarLong();
    boolean hasFlag = encodedId >= BEFORE_IMAGES_FLAG;
    return new TableGuard(
        hasFlag ? encodedId ^ BEFORE_IMAGES_FLAG : encodedId, reader.readVarLong(), hasFlag);
  }
}
