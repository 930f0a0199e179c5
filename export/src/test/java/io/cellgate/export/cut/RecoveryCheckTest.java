package io.cellgate.export.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.VoterSets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each letter is a replica. In the answers, upper case marks one that is unverified. */
class RecoveryCheckTest {
  @ParameterizedTest
  @CsvSource({
    "abcde, abc, true",
    "abcde, abf, false",
    "abcde, abCD, false",
    "abcde, ABCDE, true",
    "abcde, ABCDF, false",
    "abcde abcdf, abe, false",
    "abcde abcdf, abf, false",
    "abcde abcdf, abef, true",
    "abcde abcdf, abc, true",
    "abcde, '', false"
  })
  void countsOnlyTheVotersOfEachHalf(String halves, String answers, boolean expected) {
    assertThat(RecoveryCheck.hasQuorum(createLists(1, halves, answers))).isEqualTo(expected);
  }

  @Test
  void replacedVotersAreNoQuorum() {
    Map<String, Reply.SnapshotList> lists = createLists(0, "abcde", "de");
    lists.putAll(createLists(6, "abcfg", "a"));
    assertThat(RecoveryCheck.hasQuorum(lists)).isFalse();
  }

  private static Map<String, Reply.SnapshotList> createLists(
      long version, String halves, String answers) {
    VoterSets voters =
        new VoterSets(
            version,
            Arrays.stream(halves.split(" ", -1)).map(RecoveryCheckTest::createReplicas).toList());
    Map<String, Reply.SnapshotList> lists = new HashMap<>();
    answers
        .chars()
        .forEach(letter ->
            lists.put(
                Character.toString(Character.toLowerCase(letter)),
                new Reply.SnapshotList(
                    false, true, Character.isLowerCase(letter), 0, List.of(), List.of(), voters)));
    return lists;
  }

  private static List<ReplicaSpec> createReplicas(String letters) {
    return letters
        .chars()
        .mapToObj(Character::toString)
        .map(id -> new ReplicaSpec(id, "site", 0, id))
        .toList();
  }
}
