import java.util.List;
import java.util.Set;

/**
 * Raft with voters that have a log and no rows, and a spare. Replicas r0 and r1 are in site 0, r2
 * and r3 in site 1, and r4 and the spare r5 in site 2. The spare replaces r1, which may return. See
 * journal/log-only-voters.md.
 */
record LogOnlyVoterModel(
    Set<Rule> rules, int maxTerm, int maxEntryCount, int maxWipeCount, boolean hasSpare, boolean isBuiltVariant)
    implements Model {
  enum Rule {
    /** An emptied replica counts only once it has a committed entry created after its loss. */
    VERIFY_BY_NEW_ENTRY,
    /** A log without rows starts at an entry that a replica outside the primary's site has. */
    BASE_HAS_ROWS_OUTSIDE_PRIMARY_SITE,
    /** The same holds for every site but the log's own, whichever has the primary. */
    BASE_HAS_ROWS_OUTSIDE_EVERY_SITE,
    /** A write is acknowledged only if the other sites hold all of its history. */
    ACKNOWLEDGE_WITH_HISTORY,
    /** As built, in place of the two rules for a base: three other voters have its rows. */
    BASE_HAS_ROWS_ON_A_MAJORITY,
    /** As built, in place of the rule for acknowledgements: that condition decides the commit. */
    COMMIT_WITH_HISTORY,
    JOINT_CONFIGURATION,
    /** A replaced replica that may return keeps its log and term. */
    REPLACED_REPLICA_KEEPS_LOG
  }

  /** Creates the first design, which has none of the rules of the built variant. */
  LogOnlyVoterModel(
      Set<Rule> rules, int maxTerm, int maxEntryCount, int maxWipeCount, boolean hasSpare) {
    this(rules, maxTerm, maxEntryCount, maxWipeCount, hasSpare, false);
  }

  private static final int REPLICA_COUNT = 6, SITE_COUNT = 3, REPLACED = 1, SPARE = 5, NONE = -1;
  private static final int ORIGINAL = 0, JOINT = 1, WITH_SPARE = 2;
  private static final int ORIGINAL_VOTERS = 0b011111, SPARE_VOTERS = 0b111101;
  private static final int FOLLOWER = 0, CANDIDATE = 1, PRIMARY = 2;

  // Offsets of arrays with one value per replica. Entries are nodes of a tree whose root is 0.
  private static final int TERM = 0, ROLE = 6, RESPONDERS = 12, LAST = 18, COMMIT = 24;

  /** The entry after which a log without rows starts. NONE if the rows and the log have no gap. */
  private static final int BASE = 30;

  /** For a replica with a gap, the last entry of its old rows, or NONE. */
  private static final int ROWS = 36;

  /** For an unverified replica, the last entry created before its loss; else NONE. */
  private static final int LOSS = 42;

  private static final int ENTRY_COUNT = 48, WIPE_COUNT = 49, COMMITTED = 50, CONFLICT = 51;

  /** The last write that was acknowledged since the last wipe, or NONE. */
  private static final int ACKNOWLEDGED = 52;

  /** The replicas whose base was chosen since the last wipe. */
  private static final int RECENT_BASES = 53;

  // Offsets of arrays with one value per entry.
  private static final int PARENT = 54, ENTRY_TERM = 66, CONFIGURATION = 78;

  /** The last entry created before the last wipe. Only the built variant sets it. */
  private static final int WIPE_ENTRY = 90, STATE_BYTES = 91;

  @Override
  public List<byte[]> getInitialStates() {
    byte[] state = new byte[STATE_BYTES];
    for (int replica = 0; replica < REPLICA_COUNT; replica++) {
      state[TERM + replica] = 1;
      state[BASE + replica] = state[ROWS + replica] = state[LOSS + replica] = NONE;
    }
    state[ROLE] = PRIMARY;
    state[ENTRY_TERM] = 1;
    eraseReplica(state, SPARE);
    return List.of(state);
  }

  private static void eraseReplica(byte[] state, int replica) {
    state[TERM + replica] = state[ROLE + replica] = state[RESPONDERS + replica] = 0;
    state[COMMIT + replica] = state[BASE + replica] = 0;
    state[LAST + replica] = state[ROWS + replica] = NONE;
    state[LOSS + replica] = state[ENTRY_COUNT];
  }

  private static int getSite(int replica) {
    return replica / 2;
  }

  private static boolean hasGap(byte[] state, int replica) {
    return state[BASE + replica] != NONE;
  }

  /** Returns whether the history that ends at {@code last} has {@code entry}. */
  private static boolean hasEntry(byte[] state, int last, int entry) {
    while (last > entry && last > 0) {
      last = state[PARENT + last];
    }
    return last == entry && entry != NONE;
  }

  /** Returns the committed entry through which {@code replica} reports the whole history. */
  private static int getRowsEntry(byte[] state, int replica) {
    return state[(hasGap(state, replica) ? ROWS : COMMIT) + replica];
  }

  private static boolean hasRowsOutside(byte[] state, int site, int entry) {
    for (int replica = 0; replica < REPLICA_COUNT; replica++) {
      if (getSite(replica) != site && hasEntry(state, getRowsEntry(state, replica), entry)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasQuorum(byte[] state, int replica) {
    int configuration = state[CONFIGURATION + state[LAST + replica]];
    int responders = state[RESPONDERS + replica];
    return (configuration == WITH_SPARE || Integer.bitCount(responders & ORIGINAL_VOTERS) >= 3)
        && (configuration == ORIGINAL || Integer.bitCount(responders & SPARE_VOTERS) >= 3);
  }

  private static void addResponder(byte[] state, int replica, int responder) {
    state[RESPONDERS + replica] |= (byte) (state[LOSS + responder] == NONE ? 1 << responder : 0);
  }

  private static void followTerm(byte[] state, int replica, int term) {
    state[TERM + replica] = (byte) term;
    state[ROLE + replica] = FOLLOWER;
    state[RESPONDERS + replica] = 0;
  }

  @Override
  public void addTransitions(byte[] state, Transitions transitions) {
    int replicaCount = hasSpare ? REPLICA_COUNT : SPARE;
    for (int replica = 0; replica < replicaCount; replica++) {
      addWipe(state, replica, transitions);
      addCampaign(state, replica, transitions);
      if (state[ROLE + replica] == PRIMARY) {
        addAppends(state, replica, transitions);
        addAcknowledgement(state, replica, transitions);
      }
      for (int peer = 0; peer < replicaCount; peer++) {
        if (peer != replica && state[ROLE + replica] == CANDIDATE) {
          addVote(state, replica, peer, transitions);
        } else if (peer != replica
            && state[ROLE + replica] == PRIMARY
            && state[TERM + peer] <= state[TERM + replica]) {
          addReplication(state, replica, peer, transitions);
          addBaseChanges(state, replica, peer, transitions);
        }
        addImageCopy(state, replica, peer, transitions);
      }
    }
    if (!rules.contains(Rule.REPLACED_REPLICA_KEEPS_LOG)
        && state[CONFIGURATION + state[COMMITTED]] == WITH_SPARE) {
      byte[] next = state.clone();
      followTerm(next, REPLACED, 1);
      next[LAST + REPLACED] = next[COMMIT + REPLACED] = 0;
      transitions.add(next, "r%d discards its log", REPLACED);
    }
  }

  /** At most two of the original replicas lack rows at a time. */
  private void addWipe(byte[] state, int replica, Transitions transitions) {
    int otherCount = 0;
    for (int other = 0; other < SPARE; other++) {
      otherCount +=
          other != replica && (getRowsEntry(state, other) == NONE || state[LOSS + other] != NONE)
              ? 1
              : 0;
    }
    if (state[WIPE_COUNT] < maxWipeCount && otherCount < 2) {
      byte[] next = state.clone();
      eraseReplica(next, replica);
      next[WIPE_COUNT]++;
      next[ACKNOWLEDGED] = NONE;
      next[RECENT_BASES] = 0;
      next[WIPE_ENTRY] = isBuiltVariant ? state[ENTRY_COUNT] : 0;
      transitions.add(next, "r%d is emptied", replica);
    }
  }

  private void addCampaign(byte[] state, int replica, Transitions transitions) {
    if (state[TERM + replica] < maxTerm && state[LOSS + replica] == NONE) {
      byte[] next = state.clone();
      followTerm(next, replica, state[TERM + replica] + 1);
      next[ROLE + replica] = CANDIDATE;
      addResponder(next, replica, replica);
      transitions.add(next, "r%d campaigns in term %d", replica, next[TERM + replica]);
    }
  }

  private void addVote(byte[] state, int candidate, int voter, Transitions transitions) {
    int candidateLast = state[LAST + candidate], voterLast = state[LAST + voter];
    if (state[TERM + voter] < state[TERM + candidate]
        && state[LOSS + voter] == NONE
        && (state[ENTRY_TERM + candidateLast] > state[ENTRY_TERM + voterLast]
            || hasEntry(state, candidateLast, voterLast))) {
      byte[] next = state.clone();
      followTerm(next, voter, state[TERM + candidate]);
      addResponder(next, candidate, voter);
      if (hasQuorum(next, candidate)) {
        next[ROLE + candidate] = PRIMARY;
        next[RESPONDERS + candidate] = 0;
      }
      transitions.add(next, "r%d votes for r%d", voter, candidate);
    }
  }

  private void addAppends(byte[] state, int primary, Transitions transitions) {
    int last = state[LAST + primary], current = state[CONFIGURATION + last];
    boolean canChange =
        hasSpare
            && state[COMMIT + primary] == last
            && state[ENTRY_TERM + last] == state[TERM + primary];
    for (int configuration = ORIGINAL; configuration <= WITH_SPARE; configuration++) {
      int distance = rules.contains(Rule.JOINT_CONFIGURATION) ? 1 : 2;
      if (state[ENTRY_COUNT] < maxEntryCount
          && (configuration == current
              || (canChange && Math.abs(configuration - current) == distance))) {
        byte[] next = state.clone();
        byte entry = ++next[ENTRY_COUNT];
        next[PARENT + entry] = (byte) last;
        next[ENTRY_TERM + entry] = state[TERM + primary];
        next[CONFIGURATION + entry] = (byte) configuration;
        next[LAST + primary] = entry;
        next[RESPONDERS + primary] = (byte) (1 << primary);
        transitions.add(next, "r%d appends entry %d in configuration %d", primary, entry, configuration);
      }
    }
  }

  /** Returns whether the log of {@code source} has every entry that {@code target} lacks. */
  private static boolean canContinue(byte[] state, int source, int target) {
    return hasEntry(state, state[LAST + target], Math.max(0, state[BASE + source]));
  }

  private void addReplication(byte[] state, int primary, int follower, Transitions transitions) {
    if (!canContinue(state, primary, follower)) {
      return;
    }
    byte[] next = state.clone();
    byte last = state[LAST + primary];
    if (!hasEntry(state, last, state[COMMIT + follower])) {
      // An emptied replica has forgotten its term, but a deposed primary cannot undo its commits.
      return;
    }
    followTerm(next, follower, state[TERM + primary]);
    next[LAST + follower] = last;
    if (state[ENTRY_TERM + last] != state[TERM + primary]) {
      return;
    }
    if (state[COMMIT + primary] != last) {
      if (!rules.contains(Rule.COMMIT_WITH_HISTORY)
          || !hasGap(state, follower)
          || hasRowsOutside(state, getSite(primary), state[BASE + follower])) {
        addResponder(next, primary, follower);
      }
      if (hasQuorum(next, primary)) {
        if (isBuiltVariant && !hasGap(state, primary) && last > state[WIPE_ENTRY]) {
          next[ACKNOWLEDGED] = (byte) Math.max(last, state[ACKNOWLEDGED]);
        }
        next[COMMIT + primary] = last;
        next[RESPONDERS + primary] = 0;
        if (hasEntry(state, last, state[COMMITTED])) {
          next[COMMITTED] = last;
        } else if (!hasEntry(state, state[COMMITTED], last)) {
          next[CONFLICT] = 1;
        }
      }
    }
    next[COMMIT + follower] = (byte) Math.max(next[COMMIT + follower], next[COMMIT + primary]);
    if (next[COMMIT + primary] > state[LOSS + follower]) {
      next[LOSS + follower] = NONE;
    }
    transitions.add(next, "r%d copies the log of r%d", follower, primary);
  }

  /** Starts a new log, or purges one without rows, at an entry that the primary has committed. */
  private void addBaseChanges(byte[] state, int primary, int follower, Transitions transitions) {
    for (byte base = 0; base <= state[COMMIT + primary]; base++) {
      boolean keepsLog = hasEntry(state, state[LAST + follower], base);
      if (!hasEntry(state, state[COMMIT + primary], base)
          || (keepsLog && (!hasGap(state, follower) || base <= state[BASE + follower]))
          || !permitsBase(state, primary, follower, base)) {
        continue;
      }
      byte[] next = state.clone();
      followTerm(next, follower, state[TERM + primary]);
      if (!hasGap(state, follower)) {
        // The discarded log may have had all entries that the engine had not flushed.
        next[ROWS + follower] = 0;
      }
      next[BASE + follower] = base;
      next[LAST + follower] = keepsLog ? state[LAST + follower] : base;
      next[COMMIT + follower] = (byte) Math.max(base, state[COMMIT + follower]);
      next[RECENT_BASES] |= (byte) (1 << follower);
      if (!rules.contains(Rule.VERIFY_BY_NEW_ENTRY)) {
        next[LOSS + follower] = NONE;
      }
      transitions.add(next, "r%d, following r%d, starts its log after entry %d", follower, primary, base);
    }
  }

  private boolean permitsBase(byte[] state, int primary, int follower, int base) {
    int holderCount = 0;
    for (int other = 0; other < SPARE; other++) {
      holderCount += other != follower && hasEntry(state, getRowsEntry(state, other), base) ? 1 : 0;
    }
    if (holderCount < 3 && rules.contains(Rule.BASE_HAS_ROWS_ON_A_MAJORITY)) {
      return false;
    }
    for (int site = 0; site < SITE_COUNT; site++) {
      boolean isChecked =
          rules.contains(
              site == getSite(primary)
                  ? Rule.BASE_HAS_ROWS_OUTSIDE_PRIMARY_SITE
                  : Rule.BASE_HAS_ROWS_OUTSIDE_EVERY_SITE);
      if (isChecked && site != getSite(follower) && !hasRowsOutside(state, site, base)) {
        return false;
      }
    }
    return true;
  }

  /** The image must end within the receiver's log, so that it keeps every entry that it has. */
  private void addImageCopy(byte[] state, int receiver, int source, Transitions transitions) {
    int image = state[COMMIT + source];
    if (hasGap(state, receiver)
        && !hasGap(state, source)
        && image >= state[BASE + receiver]
        && hasEntry(state, state[LAST + receiver], image)) {
      byte[] next = state.clone();
      next[BASE + receiver] = next[ROWS + receiver] = NONE;
      next[COMMIT + receiver] = (byte) Math.max(image, state[COMMIT + receiver]);
      next[RECENT_BASES] &= (byte) ~(1 << receiver);
      transitions.add(next, "r%d installs the image of r%d", receiver, source);
    }
  }

  private void addAcknowledgement(byte[] state, int primary, Transitions transitions) {
    int write = state[COMMIT + primary], site = getSite(primary);
    boolean hasHistory = !rules.contains(Rule.ACKNOWLEDGE_WITH_HISTORY);
    for (int holder = 0; holder < REPLICA_COUNT; holder++) {
      hasHistory |=
          getSite(holder) != site
              && hasEntry(state, state[LAST + holder], write)
              && (!hasGap(state, holder) || hasRowsOutside(state, site, state[BASE + holder]));
    }
    if (!isBuiltVariant && hasHistory && !hasGap(state, primary) && write > Math.max(0, state[ACKNOWLEDGED])) {
      byte[] next = state.clone();
      next[ACKNOWLEDGED] = (byte) write;
      transitions.add(next, "r%d acknowledges entry %d", primary, write);
    }
  }

  /** Returns whether the rows and logs outside {@code site} can produce the state at an entry. */
  private static boolean canRestore(byte[] state, int site, int entry) {
    boolean isLogged = false;
    for (int replica = 0; replica < REPLICA_COUNT; replica++) {
      if (getSite(replica) != site && hasEntry(state, state[LAST + replica], entry)) {
        if (!hasGap(state, replica)) {
          return true;
        }
        isLogged |= entry > state[BASE + replica];
      }
    }
    return hasRowsOutside(state, site, entry)
        || (isLogged && canRestore(state, site, state[PARENT + entry]));
  }

  @Override
  public String findViolation(byte[] state) {
    if (state[CONFLICT] != 0) {
      return "two branches are committed";
    }
    for (int replica = 0; replica < REPLICA_COUNT; replica++) {
      if (state[ROLE + replica] != PRIMARY) {
        continue;
      }
      if (state[TERM + replica] > state[ENTRY_TERM + state[COMMITTED]]
          && !hasEntry(state, state[LAST + replica], state[COMMITTED])) {
        return "a primary lacks a committed entry";
      }
      for (int other = 0; other < replica; other++) {
        if (state[ROLE + other] == PRIMARY && state[TERM + other] == state[TERM + replica]) {
          return "a term has two primaries";
        }
      }
    }
    if (isBuiltVariant && !canRestore(state, NONE, state[COMMITTED])) {
      return "two emptied disks have lost the history of a committed entry";
    }
    for (int site = 0; site < SITE_COUNT; site++) {
      if (state[ACKNOWLEDGED] != NONE && !canRestore(state, site, state[ACKNOWLEDGED])) {
        return "the loss of a site would lose an acknowledged write: site " + site;
      }
      for (int replica = 0; replica < REPLICA_COUNT; replica++) {
        if (getSite(replica) != site
            && Model.containsBit(state[RECENT_BASES], replica)
            && state[LOSS + replica] == NONE
            && !canRestore(state, site, state[LAST + replica])) {
          return "after the loss of a site no rows could reach a voter's log: site " + site;
        }
      }
    }
    return null;
  }
}
