package io.cellgate.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.Write;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CutRecordsTest {
  private static final long EXPIRY_POSITION = 1000;

  private final MemoryEngine engine = new MemoryEngine();
  private final CutRecords records = new CutRecords(engine);

  @Test
  void recordWritesNoEarlierCutAgain() {
    int firstByteCount = countBytes(applyRecord(createRecord(1).asReleased(), 1));
    for (int id = 2; id < 100; id++) {
      assertThat(countBytes(applyRecord(createRecord(id).asReleased(), id)))
          .isEqualTo(firstByteCount);
    }
  }

  @Test
  void releaseIsFinalAndOutlastsARestart() {
    applyRecord(createRecord(1), 1);
    applyRecord(createRecord(2), 2);
    applyRecord(createRecord(1).asReleased(), 3);
    applyRecord(createRecord(1), 4);

    for (CutRecords state : List.of(records, new CutRecords(engine))) {
      assertThat(state.isReleased(1)).isTrue();
      assertThat(state.listLiveRecords(5)).containsExactly(createRecord(2));
    }
  }

  @Test
  void laterRecordDeletesThoseWhoseLeaseHasEnded() {
    applyRecord(createRecord(1).asReleased(), 1);
    applyRecord(new Command.RecordCut(2, 2 * EXPIRY_POSITION, false, List.of()), EXPIRY_POSITION);

    for (CutRecords state : List.of(records, new CutRecords(engine))) {
      assertThat(state.findRecord(1)).isNull();
      assertThat(state.findRecord(2)).isNotNull();
    }
  }

  private static Command.RecordCut createRecord(long id) {
    return new Command.RecordCut(id, EXPIRY_POSITION, false, List.of("node-a-0"));
  }

  private List<Write> applyRecord(Command.RecordCut record, long position) {
    List<Write> writes = new ArrayList<>();
    records.applyRecord(record, position, writes);
    assertThat(engine.tryWrite(writes, List.of())).isTrue();
    return writes;
  }

  private static int countBytes(List<Write> writes) {
    return writes.stream()
        .mapToInt(write -> write.value() == null ? 0 : write.value().length)
        .sum();
  }
}
