package io.cellgate.replication.peer;

import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.ClosedPosition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClosedPositionBatchTest {
  @ParameterizedTest
  @ValueSource(ints = {-1, 2})
  void doesNotDecodeAShardThatIsOutOfRange(int shard) {
    ByteWriter writer = new ByteWriter();
    new ClosedPositionBatch(
            List.of(new ClosedPositionBatch.Item(shard, 1, new ClosedPosition(1, 1))))
        .writeTo(writer);

    assertThatIndexOutOfBoundsException()
        .isThrownBy(() -> ClosedPositionBatch.readFrom(new ByteReader(writer.toByteArray()), 2));
  }
}
