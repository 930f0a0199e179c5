package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition and the state that only DDL needs.
 *
 * @param version the generation of the catalog in which the table last changed
 * @param nextIndexId above the id of every index that the table ever had
 * @param autoIncrementStart the lowest value that AUTO_INCREMENT may generate
 * @param jobs the last few that have ended, in that order, and the running ones
 */
record CatalogTable(
    TableDefinition definition,
    long version,
    int nextIndexId,
    long autoIncrementStart,
    List<StatementJob> jobs) {
  TableGuard getGuard() {
    return new TableGuard(definition.id(), version);
  }

  CatalogTable withVersion(long newVersion) {
    return new CatalogTable(definition, newVersion, nextIndexId, autoIncrementStart, jobs);
  }

  CatalogTable withDefinition(TableDefinition newDefinition) {
    return new CatalogTable(newDefinition, version, nextIndexId, autoIncrementStart, jobs);
  }

  @Nullable IndexDefinition findIndex(int indexId) {
    return definition.indexes().stream()
        .filter(index -> index.id() == indexId)
        .findFirst()
        .orElse(null);
  }

  @Nullable StatementJob findJob(int jobId) {
    return jobs.stream().filter(recorded -> recorded.job().id() == jobId).findFirst().orElse(null);
  }

  /**
   * Includes a job for each index that an earlier release, which stored no jobs, left unfinished.
   */
  List<SchemaJob> getRunningJobs() {
    List<SchemaJob> running =
        new ArrayList<>(
            jobs.stream().filter(StatementJob::isRunning).map(StatementJob::job).toList());
    for (IndexDefinition index : definition.indexes()) {
      if (!index.isEstablished() && running.stream().noneMatch(job -> job.includes(index))) {
        running.add(SchemaJob.ofIndexes(definition.id(), List.of(index)));
      }
    }
    return running;
  }

  /** Returns the indexes that this table has gained since it was {@code previous}. */
  List<IndexDefinition> findIndexesAddedTo(CatalogTable previous) {
    return definition.indexes().stream()
        .filter(index -> index.id() >= previous.nextIndexId())
        .toList();
  }

  void writeTo(ByteWriter writer) {
    definition.writeTo(writer);
    writer.writeVarLong(version).writeVarInt(nextIndexId).writeVarLong(autoIncrementStart);
    if (!jobs.isEmpty()) {
      writer.writeList(jobs, StatementJob::writeTo);
    }
  }

  /** The table must be the last content of {@code reader}. */
  static CatalogTable readFrom(ByteReader reader) {
    return new CatalogTable(
        TableDefinition.readFrom(reader),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.getRemaining() == 0 ? List.of() : reader.readList(StatementJob::readFrom));
  }
}
