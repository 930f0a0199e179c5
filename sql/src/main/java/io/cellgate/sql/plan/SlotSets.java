package io.cellgate.sql.plan;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Operations on sets of slots that change none of their arguments. */
final class SlotSets {
  private SlotSets() {}

  static BitSet of(int... slots) {
    BitSet set = new BitSet();
    Arrays.stream(slots).forEach(set::set);
    return set;
  }

  static BitSet unite(BitSet... sets) {
    BitSet union = new BitSet();
    Arrays.stream(sets).forEach(union::or);
    return union;
  }

  static BitSet intersect(BitSet left, BitSet right) {
    BitSet intersection = unite(left);
    intersection.and(right);
    return intersection;
  }

  static BitSet subtract(BitSet left, BitSet right) {
    BitSet difference = unite(left);
    difference.andNot(right);
    return difference;
  }

  static boolean containsAll(BitSet set, BitSet subset) {
    return subtract(subset, set).isEmpty();
  }

  static int[] toArray(BitSet set) {
    return set.stream().toArray();
  }

  static int[] append(int[] slots, int slot) {
    return IntStream.concat(Arrays.stream(slots), IntStream.of(slot)).toArray();
  }
}
