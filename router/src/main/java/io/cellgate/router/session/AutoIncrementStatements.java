package io.cellgate.router.session;

import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.AutoIncrementAllocator;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.JobStatus;
import io.cellgate.sql.catalog.TableSize;
import io.cellgate.sql.metadata.MetadataQueries;
import io.cellgate.sql.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/** The steps of SHOW and ALTER TABLE that need AUTO_INCREMENT counters, which the catalog lacks. */
record AutoIncrementStatements(SessionState state, Responder responder) {
  /**
   * Returns {@code catalog} with the next values, job progress and sizes that {@code query} shows.
   */
  void readCounters(StatementTemplate query, Catalog catalog, Callback<Catalog> onCatalog) {
    // A dump program asks for the status of all tables once for each, and reads no size.
    Callback<Catalog> callback =
        MetadataQueries.showsSizes(query.getStatement(), query.getDatabase())
                && !state.connection.isDumpProgram()
            ? Callback.of(withIds -> estimateSizes(query, withIds, onCatalog), onCatalog::onFailure)
            : onCatalog;
    readNextIds(
        query,
        catalog,
        MetadataQueries.showsJobs(query.getStatement(), query.getDatabase())
            ? Callback.of(
                withIds -> JobStatus.readProgress(state.loop.cluster, withIds, callback),
                callback::onFailure)
            : callback);
  }

  private void estimateSizes(StatementTemplate query, Catalog catalog, Callback<Catalog> callback) {
    TableSize.estimateSizes(
        state.loop.cluster,
        state.loop.loop,
        catalog,
        MetadataQueries.findShownTables(query.getStatement(), catalog, query.getDatabase()),
        state.getPosition(),
        callback::onSuccess);
  }

  private void readNextIds(StatementTemplate query, Catalog catalog, Callback<Catalog> callback) {
    // All readers of a named cut agree, so its values must not depend on this router's ranges.
    AutoIncrementAllocator allocator =
        state.transaction.readCut.isSet()
            ? new AutoIncrementAllocator(state.server.catalogs)
            : state.getAllocator();
    allocator.readNextIds(
        state.getCluster(),
        catalog,
        MetadataQueries.findShownTables(query.getStatement(), catalog, query.getDatabase()),
        Math.max(state.getPosition(), state.transaction.getSnapshotPosition()),
        state.transaction.beginSnapshotMetadataRead(),
        callback);
  }

  /**
   * Runs {@code next} once the counter that {@code statement} has reset, if any, is valid again.
   */
  void completeReset(DdlStatement statement, @Nullable String database, Runnable next) {
    TableDefinition table = findResetTable(statement, database);
    if (table == null || table.findAutoIncrementColumn() < 0) {
      next.run();
      return;
    }
    // The statement has committed, so it succeeds in any case.
    Runnable guarded = () -> responder.continueWith(_ -> next.run()).onSuccess(table);
    state
        .getAllocator()
        .completeReset(
            state.getCluster(),
            state.getLoop(),
            table,
            Callback.of(_ -> guarded.run(), _ -> guarded.run()));
  }

  private @Nullable TableDefinition findResetTable(
      DdlStatement statement, @Nullable String database) {
    if (!(statement instanceof DdlStatement.AlterTable alter)) {
      return null;
    }
    TableName name = alter.table();
    boolean isReset = false;
    for (DdlStatement.Alteration alteration : alter.alterations()) {
      name = alteration instanceof DdlStatement.RenameTo(TableName target) ? target : name;
      isReset |=
          alteration instanceof DdlStatement.SetOptions(DdlStatement.Options options)
              && options.autoIncrement() != null;
      isReset |=
          alteration instanceof DdlStatement.ChangeColumn change && change.column().autoIncrement();
    }
    return isReset
        ? state
            .temporaryTables
            .extendCatalog(state.getCatalog())
            .findTable(Catalog.resolveDatabaseName(name.database(), database), name.name())
        : null;
  }
}
