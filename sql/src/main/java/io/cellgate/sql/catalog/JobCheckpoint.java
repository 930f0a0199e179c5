package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far a {@link SchemaJob} has come on one shard.
 *
 * @param key a primary key below which all rows are done
 * @param rowCount the number of those rows
 */
record JobCheckpoint(byte[] key, long rowCount) {
  static JobCheckpoint createInitial(long tableId) {
    return new JobCheckpoint(Keys.getIndexPrefix(tableId, IndexDefinition.PRIMARY_ID), 0);
  }

  /** Reads the checkpoint of each shard from a replica. */
  static void readAll(
      Cluster cluster, SchemaJob job, long minPosition, Callback<List<JobCheckpoint>> callback) {
    ByteWriter writer = new ByteWriter();
    job.writeTo(writer);
    byte[] arguments = writer.toByteArray();
    ShardSession session =
        cluster.openCut(new CutOptions(minPosition, Cluster.MAX_STALENESS_NANOS));
    session.execute(
        IntStream.range(0, cluster.getShardCount())
            .mapToObj(shard -> CatalogPrograms.Kind.READ_CHECKPOINT.createRequest(shard, arguments))
            .toList(),
        Sessions.closeBefore(
            session,
            Callback.of(
                pages ->
                    callback.onSuccess(
                        pages.stream()
                            .map(page -> readFrom(new ByteReader(page.output())))
                            .toList()),
                callback::onFailure)));
  }

  static long countRows(List<JobCheckpoint> checkpoints) {
    return checkpoints.stream().mapToLong(JobCheckpoint::rowCount).sum();
  }

  /** The shard program of {@link #readAll}. */
  static byte @Nullable [] readCheckpoint(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    SchemaJob job = SchemaJob.readFrom(new ByteReader(arguments));
    byte[] value = view.get(CatalogKeys.getCheckpointKey(job.tableId(), job.id()));
    (value == null ? createInitial(job.tableId()) : readFrom(CatalogKeys.openValue(value)))
        .writeTo(output);
    return null;
  }

  void storeIn(ShardView view, SchemaJob job) {
    view.put(
        CatalogKeys.getCheckpointKey(job.tableId(), job.id()),
        writeTo(CatalogKeys.startValue()).toByteArray());
  }

  ByteWriter writeTo(ByteWriter writer) {
    return writer.writeBytes(key).writeVarLong(rowCount);
  }

  static JobCheckpoint readFrom(ByteReader reader) {
    return new JobCheckpoint(reader.readBytes(), reader.readVarLong());
  }
}
