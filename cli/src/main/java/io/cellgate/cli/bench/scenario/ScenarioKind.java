package io.cellgate.cli.bench.scenario;

import java.util.Locale;
import java.util.function.Function;

/** The fault and load scenarios of {@code cellgate bench}. See journal/details/resilience.md. */
public enum ScenarioKind {
  CONTROL(ControlScenario::new),
  SITE_KILL(context -> new SiteLossScenario(context, SiteLossScenario.Fault.KILL)),
  SITE_WIPE(context -> new SiteLossScenario(context, SiteLossScenario.Fault.WIPE)),
  SITE_PARTITION(context -> new SiteLossScenario(context, SiteLossScenario.Fault.PARTITION)),
  SITE_PAUSE(context -> new SiteLossScenario(context, SiteLossScenario.Fault.PAUSE)),
  NODE_KILL(context -> new NodeLossScenario(context, NodeLossScenario.Fault.KILL)),
  NODE_PAUSE(context -> new NodeLossScenario(context, NodeLossScenario.Fault.PAUSE)),
  NODE_OLD_DISK(context -> new NodeLossScenario(context, NodeLossScenario.Fault.OLD_DISK)),
  NODE_WIPE(context -> new NodeLossScenario(context, NodeLossScenario.Fault.WIPE)),
  REPLICA_LAG(context -> new SlowReplicaScenario(context, SlowReplicaScenario.Fault.LAG)),
  REPLICA_PAUSE(context -> new SlowReplicaScenario(context, SlowReplicaScenario.Fault.PAUSE)),
  REPLICA_SLOW_DISK(
      context -> new SlowReplicaScenario(context, SlowReplicaScenario.Fault.SLOW_DISK)),
  NODE_SLOW_DISK(SlowDiskScenario::new),
  LINK_PARTITION(context -> new LinkFaultScenario(context, LinkFaultScenario.Fault.BOTH_WAYS)),
  LINK_ONE_WAY(context -> new LinkFaultScenario(context, LinkFaultScenario.Fault.ONE_WAY)),
  LINK_FLAP(context -> new LinkFaultScenario(context, LinkFaultScenario.Fault.FLAPPING)),
  LOGIN_BURST(LoginBurstScenario::new),
  QUORUM_LOSS(QuorumLossScenario::new),
  OVERLOAD(OverloadScenario::new),
  HOT_ROW(HotRowScenario::new),
  LARGE_UPDATE(context -> new LargeWriteScenario(context, LargeWriteScenario.Kind.MANY_ROWS)),
  LARGE_VALUE(context -> new LargeWriteScenario(context, LargeWriteScenario.Kind.ONE_VALUE)),
  SHARD_UPDATE(ShardUpdateScenario::new),
  TOKEN_WAIT(TokenWaitScenario::new),
  ROLLING_RESTART(RollingRestartScenario::new);

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  private final Function<ScenarioContext, FaultScenario> constructor;

  ScenarioKind(Function<ScenarioContext, FaultScenario> constructor) {
    this.constructor = constructor;
  }

  FaultScenario createScenario(ScenarioContext context) {
    return constructor.apply(context);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
