package io.cellgate.router.routing;

import static java.util.Objects.requireNonNull;

import io.cellgate.transport.Message;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** One {@link Subscription} for each of a changing set of peers. */
final class Subscriptions {
  private final Function<String, Subscription> subscribe;
  private final Map<String, Subscription> subscriptionsById = new LinkedHashMap<>();

  Subscriptions(Function<String, Subscription> subscribe) {
    this.subscribe = subscribe;
  }

  void setPeers(List<String> ids) {
    Set<String> obsoleteIds = new LinkedHashSet<>(subscriptionsById.keySet());
    for (String id : ids) {
      if (!obsoleteIds.remove(id)) {
        subscriptionsById.put(id, subscribe.apply(id));
      }
    }
    obsoleteIds.forEach(id -> requireNonNull(subscriptionsById.remove(id)).cancel());
  }

  void sendToAll(Message message) {
    subscriptionsById.values().forEach(subscription -> subscription.send(message));
  }
}
