package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.DdlExecutor;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored tables of one router's temporary tables and unfinished CREATE TABLE ... SELECT. Each
 * is alone in a database whose name has the ids of the cluster and router. One periodic task drops
 * those that no connection holds, which also covers a crash, DDL with an unknown outcome, and the
 * tables of another cluster that a restore has copied. Thread-safe.
 */
final class PrivateTables {
  /** Leaves most of the catalog's capacity to permanent tables. */
  private static final int MAX_TABLE_COUNT = 256;

  private static final Logger LOGGER = LoggerFactory.getLogger(PrivateTables.class);

  /** One for each held name. */
  final SharedBudget permits = new SharedBudget("temporary tables", MAX_TABLE_COUNT);

  private final String clusterPrefix;
  private final String routerPrefix;
  private final Set<TableName> heldNames = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isDropping = new AtomicBoolean();

  PrivateTables(long clusterId, String routerId) {
    clusterPrefix = Catalog.PRIVATE_DATABASE_PREFIX + Long.toHexString(clusterId) + "/";
    routerPrefix = clusterPrefix + routerId + "/";
  }

  /** Returns a new stored name for {@code table}, which is held until {@link #releaseName}. */
  TableName allocateName(String table) {
    TableName name = new TableName(routerPrefix + UUID.randomUUID(), table);
    heldNames.add(name);
    return name;
  }

  void releaseName(TableName storedName) {
    heldNames.remove(storedName);
  }

  /** Returns false for the tables of this cluster's other routers, which only they can judge. */
  boolean isReleased(TableName storedName) {
    String database = requireNonNull(storedName.database());
    return database.startsWith(routerPrefix)
        ? !heldNames.contains(storedName)
        : !database.startsWith(clusterPrefix);
  }

  /** A running restore refuses this DDL, as a table that it copies can still become permanent. */
  void dropReleasedTables(Cluster cluster, EventLoop loop, CatalogCache catalogs) {
    List<TableName> released =
        catalogs.getCatalog().listPrivateTables().stream().filter(this::isReleased).toList();
    if (!released.isEmpty() && isDropping.compareAndSet(false, true)) {
      new DdlExecutor(cluster, loop, catalogs)
          .execute(
              new DdlStatement.DropTables(released, true),
              null,
              Account.ROOT_USER,
              Callback.of(
                  _ -> isDropping.set(false),
                  error -> {
                    LOGGER.debug(
                        "Cannot drop {} temporary tables yet: {}",
                        released.size(),
                        error.getMessage());
                    isDropping.set(false);
                  }));
    }
  }
}
