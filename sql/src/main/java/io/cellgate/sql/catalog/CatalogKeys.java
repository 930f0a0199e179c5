package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * The keys under the prefix 0x00. Every shard holds the same entries, except for those from 'a' on.
 *
 * <pre>
 * 00 'g'                      generation, which each DDL transaction raises
 * 00 'o' 'n'                  the next table id, and the origin id unless that is 0
 * 00 'o' 'd' name             database
 * 00 'o' 't' table id         table
 * 00 'o' 'u' user             account
 * 00 'o' 'w' view id          view
 * 00 'o' 'l' table id         table lock
 * 00 'o' 's' table id         table statistics
 * 00 'o' 'r'                  present while a restore has made the tables read-only
 * 00 'o' 'b'                  the {@link BinlogSetting}, while the binlog is enabled
 * 00 'o' 'p'                  present while SET GLOBAL super_read_only has stopped all writes
 * 00 'v' table id             the table's version, which programs guard
 * 00 'a' table id             the highest reserved AUTO_INCREMENT value, on one shard
 * 00 'r' table id             the last reset of that counter
 * 00 'f' table id             this shard's fence for generated values; see {@link IdCounter}
 * 00 'b' table id, job id     this shard's {@link JobCheckpoint}
 * 00 'e'                      the last recovery epoch of this shard that {@link CatalogRepair} handled
 * 00 'i' table id             present once this shard has all rows of a running {@link TableLoad}
 * 00 'l' name                 the holder of a lock of GET_LOCK, on one shard
 * 00 'q'                      the last {@link LoggedDdl}, on one shard
 * 00 'k' key                  the binlog's checkpoints, on one shard; see {@link BinlogPrograms}
 * 00 'x', 00 'y'              the marker and progress of a running restore; see {@link RestorePrograms}
 * 00 'y' 'w' number           what a worker of a restore has done, on shard 0
 * </pre>
 *
 * Every value starts with a format version byte. {@link RestoredCatalog} must know every key.
 */
final class CatalogKeys {
  static final int NEXT_TABLE_ID = 'n';
  static final int DATABASE = 'd';
  static final int TABLE = 't';
  static final int ACCOUNT = 'u';
  static final int VIEW = 'w';
  static final int STATISTICS = 's';
  static final int TABLE_LOCK = 'l';
  static final int READ_ONLY = 'r';
  static final int BINLOG = 'b';
  static final int STOPPED_WRITES = 'p';

  private static final int OBJECT = 'o';
  private static final int FORMAT_VERSION = 1;

  static final byte[] GENERATION_KEY = startKey('g').toByteArray();
  static final byte[] REPAIRED_EPOCH_KEY = startKey('e').toByteArray();
  static final byte[] RESTORE_KEY = startKey('x').toByteArray();
  static final byte[] READ_ONLY_KEY = startObjectKey(READ_ONLY).toByteArray();
  static final byte[] BINLOG_KEY = startObjectKey(BINLOG).toByteArray();
  static final byte[] STOPPED_WRITES_KEY = startObjectKey(STOPPED_WRITES).toByteArray();
  static final byte[] LOGGED_DDL_KEY = startKey('q').toByteArray();
  static final KeyRange BINLOG_FILE_RANGE = KeyRange.ofPrefix(startKey('k').toByteArray());
  static final KeyRange CHECKPOINT_RANGE = KeyRange.ofPrefix(startKey('b').toByteArray());
  static final KeyRange LOADED_RANGE = KeyRange.ofPrefix(startKey('i').toByteArray());
  static final KeyRange WORKER_RANGE =
      KeyRange.ofPrefix(startKey('y').writeByte('w').toByteArray());
  static final KeyRange NAMED_LOCK_RANGE = KeyRange.ofPrefix(startKey('l').toByteArray());
  static final KeyRange OBJECT_RANGE = KeyRange.ofPrefix(startKey(OBJECT).toByteArray());

  private CatalogKeys() {}

  static ByteWriter startObjectKey(int objectType) {
    return startKey(OBJECT).writeByte(objectType);
  }

  static int getObjectType(byte[] objectKey) {
    return objectKey[2];
  }

  static byte[] getAccountKey(String user) {
    return startObjectKey(ACCOUNT).writeString(user).toByteArray();
  }

  static byte[] getDatabaseKey(String name) {
    return startObjectKey(DATABASE).writeString(name).toByteArray();
  }

  static byte[] getVersionKey(long tableId) {
    return startKey('v').writeLong(tableId).toByteArray();
  }

  static byte[] getTableKey(long tableId) {
    return startObjectKey(TABLE).writeLong(tableId).toByteArray();
  }

  static byte[] getCounterKey(long tableId) {
    return startKey('a').writeLong(tableId).toByteArray();
  }

  static byte[] getCounterResetKey(long tableId) {
    return startKey('r').writeLong(tableId).toByteArray();
  }

  static byte[] getFenceKey(long tableId) {
    return startKey('f').writeLong(tableId).toByteArray();
  }

  static byte[] getCheckpointKey(long tableId, int jobId) {
    return startKey('b').writeLong(tableId).writeInt(jobId).toByteArray();
  }

  static byte[] getLoadedKey(long tableId) {
    return startKey('i').writeLong(tableId).toByteArray();
  }

  static byte[] getNamedLockKey(String name) {
    return startKey('l').writeString(name).toByteArray();
  }

  static byte[] getBinlogFileKey(byte[] suffix) {
    return startKey('k').writeRaw(suffix).toByteArray();
  }

  static ByteWriter startValue() {
    return new ByteWriter().writeByte(FORMAT_VERSION);
  }

  static ByteReader openValue(byte[] value) {
    ByteReader reader = new ByteReader(value);
    int format = reader.readByte();
    if (format != FORMAT_VERSION) {
      throw ClusterError.INTERNAL.toException(
          "Unknown catalog format " + format + "; this release reads " + FORMAT_VERSION);
    }
    return reader;
  }

  static byte[] encodeNumber(long number) {
    return startValue().writeVarLong(number).toByteArray();
  }

  /** Returns 0 for an absent value. */
  static long decodeNumber(byte @Nullable [] value) {
    return value == null ? 0 : openValue(value).readVarLong();
  }

  private static ByteWriter startKey(int tag) {
    return new ByteWriter(16).writeByte(0x00).writeByte(tag);
  }
}
