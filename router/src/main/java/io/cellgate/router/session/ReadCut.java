package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.NamedCut;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogReader;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.program.ShardSubsetSession;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The named cut that one connection reads while {@code read_cut} is set, with its catalog. */
public final class ReadCut {
  /** The cut that a name had when the connection chose it. */
  public record Binding(NamedCut cut, Catalog catalog) {}

  private final SessionState state;

  /** Null also while an account's default has not been needed yet. */
  private @Nullable Binding binding;

  ReadCut(SessionState state) {
    this.state = state;
  }

  static DatabaseException createWriteError() {
    return ClusterError.READ_ONLY_TRANSACTION.toException(
        "Cannot write or lock rows while read_cut is set; SET read_cut = '' first");
  }

  boolean isSet() {
    return !state.getSettings().readCut.isEmpty();
  }

  @Nullable Catalog findCatalog() {
    return binding == null ? null : binding.catalog();
  }

  NamedCut getCut() {
    return requireNonNull(binding).cut();
  }

  public void setBinding(@Nullable Binding newBinding) {
    binding = newBinding;
  }

  /** Returns whether {@link #bind} must precede {@code statement}. */
  boolean needsBinding(Statement statement) {
    return binding == null
        && isSet()
        && (statement instanceof SessionStatement.ShowCut
            || statement instanceof SessionStatement.ShowBinlog
            || (!(statement instanceof SessionStatement)
                && CatalogChecks.dependsOnCatalog(statement)));
  }

  void bind(Callback<Binding> callback) {
    findBinding(
        state.getSettings().readCut,
        Callback.of(
            found -> {
              binding = found;
              callback.onSuccess(found);
            },
            callback::onFailure));
  }

  public void findBinding(String name, Callback<Binding> callback) {
    state.loop.cluster.findNamedCut(
        name, Callback.of(cut -> bindCatalog(cut, callback), callback::onFailure));
  }

  /** Throws if {@code shards} has one that the cluster lacks. */
  public void checkShards(BitSet shards) {
    int shardCount = state.loop.cluster.getShardCount();
    if (shards.length() > shardCount) {
      throw SqlError.WRONG_VARIABLE_VALUE.toException(
          "Variable 'read_shards' names shard %d, expected 0 to %d"
              .formatted(shards.length() - 1, shardCount - 1));
    }
  }

  /** Throws unless the statement of {@code plan} can run at the cut. */
  void checkStatement(Plan plan) {
    if (plan.getAccess() != Plan.Access.READ) {
      throw createWriteError();
    }
    if (state.getRequestedPosition() > getCut().getPosition()) {
      throw ClusterError.SNAPSHOT_UNAVAILABLE.toException(
          "Cut '%s' is too old: it precedes this connection's position_token"
              .formatted(state.getSettings().readCut));
    }
  }

  /** Applies {@code read_shards}, which is not empty, to the read of {@code plan}. */
  ShardSession restrictToShards(Plan plan, ShardSession session) {
    boolean readsOneTable =
        switch (plan.operation()) {
          case Operation.PointRead _, Operation.KeyListRead _ -> true;
          case Operation.Query query -> query.program().scans().size() == 1;
          default -> false;
        };
    if (!isSet()) {
      throw SqlError.unsupported("read_shards without read_cut; set both, or SET read_shards = ''");
    } else if (!readsOneTable) {
      throw SqlError.unsupported(
          "a join, subquery, union, view or window function while read_shards is set");
    }
    return new ShardSubsetSession(session, state.getSettings().readShards);
  }

  private void bindCatalog(NamedCut cut, Callback<Binding> callback) {
    state.server.cutCatalogs.getCatalog(
        cut.getPosition(),
        state.loop.loop,
        onRead -> readCatalog(cut, onRead),
        Callback.of(catalog -> callback.onSuccess(new Binding(cut, catalog)), callback::onFailure));
  }

  private void readCatalog(NamedCut cut, Callback<Catalog> callback) {
    Catalog cached = state.getCatalog();
    // A catalog that is not above the cut spares all but one read, unless DDL has followed it.
    CatalogReader.readCatalog(
        cut.openSession(),
        state.loop.loop.getRandom().nextInt(state.loop.cluster.getShardCount()),
        cached.getPosition() <= cut.getPosition() ? cached : Catalog.createInitial(),
        callback);
  }
}
