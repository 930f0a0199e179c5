package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.position.PositionToken;
import io.cellgate.core.shard.Cluster;
import io.cellgate.mysql.ClientBatch;
import io.cellgate.mysql.StateChange;
import io.cellgate.router.admission.AdmissionControl;
import io.cellgate.router.statistics.DigestTable;
import io.cellgate.router.statistics.SlowLog;
import io.cellgate.router.variables.SystemVariables;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import io.cellgate.sql.parser.Normalizer;
import io.cellgate.transport.netty.LoopPacer;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.PeerLiveness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What the sessions of one event loop share. Only that loop uses its mutable members. */
final class LoopState {
  private static final long CLIENT_CHECK_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** A prime, since a coarse clock makes all positions multiples of its resolution. */
  private static final int ENCODED_TOKEN_COUNT = 61;

  /** In {@link ServerState#loops}. */
  final int index;

  final NettyEventLoop loop;
  final LoopPacer pacer;
  final ClientBatch clientBatch;
  final Cluster cluster;
  final AccountRefresher accounts;
  final AdmissionControl admission;
  final Normalizer normalizer = new Normalizer();
  final Map<Integer, Session> sessions = new HashMap<>();
  final DigestTable digests = new DigestTable();
  final SlowLog slowLog = new SlowLog(LoggerFactory.getLogger(SlowLog.class)::info);
  final PendingLogins pendingLogins;
  private final AccountFreshness currentAccounts;
  private final AccountFreshness replicaReadAccounts;
  private final long clusterId;

  /** By a hash of the position. */
  private final @Nullable EncodedToken[] encodedTokens = new EncodedToken[ENCODED_TOKEN_COUNT];

  private record EncodedToken(long position, List<StateChange> changes) {}

  LoopState(int index, SqlLoop sqlLoop, long clusterId, CatalogCache catalogs) {
    this.index = index;
    this.loop = sqlLoop.loop();
    this.pacer = sqlLoop.loop().getPacer();
    this.clientBatch = new ClientBatch(loop::execute);
    this.cluster = sqlLoop.cluster();
    this.admission = new AdmissionControl(loop, cluster::isRecovering);
    this.pendingLogins = new PendingLogins(loop, this::findPendingConnection);
    this.clusterId = clusterId;
    this.accounts = new AccountRefresher(loop, cluster, catalogs);
    this.currentAccounts = new AccountFreshness(loop, cluster, catalogs, Staleness.CURRENT);
    this.replicaReadAccounts =
        new AccountFreshness(loop, cluster, catalogs, Staleness.REPLICA_READ);
  }

  AccountFreshness getAccountFreshness(Staleness staleness) {
    return staleness == Staleness.CURRENT ? currentAccounts : replicaReadAccounts;
  }

  /** Most reads share the site cut or a recent commit position, whose token is encoded once. */
  List<StateChange> getTokenChange(long position) {
    int slot = Math.floorMod(position, ENCODED_TOKEN_COUNT);
    EncodedToken encoded = encodedTokens[slot];
    if (encoded == null || encoded.position() != position) {
      String token = PositionToken.encode(clusterId, position);
      encoded =
          new EncodedToken(
              position, List.of(StateChange.ofVariable(SystemVariables.POSITION_TOKEN, token)));
      encodedTokens[slot] = encoded;
    }
    return encoded.changes();
  }

  /** Closes the sessions that hold locks or a snapshot for a lost host, now and periodically. */
  void checkClients() {
    sessions.values().stream()
        .filter(session -> session.isAbandoned(PeerLiveness.TIMEOUT))
        .toList()
        .forEach(Session::disconnect);
    loop.schedule(CLIENT_CHECK_INTERVAL_NANOS, this::checkClients);
  }

  void closeSessions() {
    List.copyOf(sessions.values()).forEach(Session::disconnect);
  }

  private PendingLogins.@Nullable PendingConnection findPendingConnection(int connectionId) {
    Session session = sessions.get(connectionId);
    return session != null && session.getPrincipal().equals(Principal.NONE)
        ? session::disconnectAndRun
        : null;
  }
}
