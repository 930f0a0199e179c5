package io.cellgate.sql.program;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's threads share one decoded program. */
class FoldingProgramTest {
  private static final int THREAD_COUNT = 4;
  private static final int TERM_COUNT = 5000;
  private static final int ROUND_COUNT = 50;

  @ParameterizedTest
  @ValueSource(ints = {1, THREAD_COUNT})
  void concurrentPagesUseTheirOwnParameters(int distinctParameterCount) throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        ShardProgram program = createProgram();
        // Folds the list for parameter 0, but evaluates no row.
        program.execute(null, encodeArguments(0), null, new ByteWriter());
        CyclicBarrier barrier = new CyclicBarrier(THREAD_COUNT);
        List<Future<Long>> results = new ArrayList<>();
        for (int thread = 0; thread < THREAD_COUNT; thread++) {
          byte[] arguments = encodeArguments(thread % distinctParameterCount);
          results.add(
              threads.submit(() -> {
                ByteWriter output = new ByteWriter();
                barrier.await();
                program.execute(null, arguments, new byte[0], output);
                return new ByteReader(output.toByteArray()).readLong();
              }));
        }
        for (int thread = 0; thread < THREAD_COUNT; thread++) {
          assertThat(results.get(thread).get()).isEqualTo(thread % distinctParameterCount);
        }
      }
    }
  }

  /** A page with a continuation outputs a long CASE, of which each result is the parameter. */
  private static ShardProgram createProgram() {
    SqlType type = Constant.of(0L).type();
    List<BoundExpression> operands = new ArrayList<>();
    for (long term = 0; term < TERM_COUNT; term++) {
      operands.add(Call.of(Operator.EQUAL, type, new ColumnSlot(0, type), Constant.of(term)));
      operands.add(new ParameterSlot(0, type));
    }
    operands.add(Constant.of(-1L));
    return FoldingProgram.wrapIfNeeded(mapping -> {
      BoundExpression folded = mapping.apply(new Call(Operator.CASE, type, operands));
      return (_, _, continuation, output) -> {
        if (continuation != null) {
          output.writeLong((Long) folded.evaluate(Row.of(new Object[] {7L}), new Object[0]));
        }
        return null;
      };
    });
  }

  private static byte[] encodeArguments(long parameter) {
    return new ScanArguments(PageLimits.ON_REPLICAS, 1, List.of(), new Object[] {parameter})
        .encode();
  }
}
