package io.cellgate.router.session;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Allocates connection ids that are unique in the cluster. An id modulo the slot count is the slot
 * of its router. A slot follows from a hash of the router's id, so that adding a router seldom
 * moves another. Thread-safe.
 */
final class ConnectionIds {
  private static final int MIN_SLOT_COUNT = 1024;

  private final Supplier<List<String>> routerIdSource;
  private final String localId;
  private final Set<Integer> usedIds = new HashSet<>();
  private List<String> routerIds = List.of();
  private @Nullable String[] routerIdsBySlot = {};
  private int maxSequence;
  private int localSlot;

  /** Starts at random, so that an id from before a restart is unlikely to match. */
  private int lastSequence;

  ConnectionIds(Supplier<List<String>> routerIdSource, String localId) {
    this.routerIdSource = routerIdSource;
    this.localId = localId;
    updateSlots();
    lastSequence = ThreadLocalRandom.current().nextInt(maxSequence);
  }

  private void updateSlots() {
    List<String> currentIds = routerIdSource.get();
    if (currentIds.equals(routerIds)) {
      return;
    }
    routerIds = currentIds;
    int slotCount = Math.max(MIN_SLOT_COUNT, routerIds.size());
    routerIdsBySlot = new String[slotCount];
    for (String routerId : routerIds) {
      int slot = Math.floorMod(routerId.hashCode(), slotCount);
      while (routerIdsBySlot[slot] != null) {
        slot = (slot + 1) % slotCount;
      }
      routerIdsBySlot[slot] = routerId;
      if (routerId.equals(localId)) {
        localSlot = slot;
      }
    }
    maxSequence = Integer.MAX_VALUE / slotCount - 1;
  }

  synchronized int allocateId() {
    updateSlots();
    int id;
    do {
      lastSequence = lastSequence % maxSequence + 1;
      id = lastSequence * routerIdsBySlot.length + localSlot;
    } while (!usedIds.add(id));
    return id;
  }

  synchronized void releaseId(int id) {
    usedIds.remove(id);
  }

  /** Returns null if no router allocates {@code id}. */
  synchronized @Nullable String findRouterId(long id) {
    updateSlots();
    return id < routerIdsBySlot.length || id > Integer.MAX_VALUE
        ? null
        : routerIdsBySlot[(int) id % routerIdsBySlot.length];
  }
}
