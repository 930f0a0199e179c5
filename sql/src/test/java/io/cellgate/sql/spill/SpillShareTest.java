package io.cellgate.sql.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.sql.execution.QueryResources;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillShareTest {
  private static final int STATEMENT_BYTES = 32 << 10;
  private static final int SHARE_BYTES =
      2 * STATEMENT_BYTES / SharedBudget.SMALL_SHARES_PER_CAPACITY;

  private final QueryResources resources =
      QueryResources.createDefault(new SharedBudget("query memory", 1L << 30));
  private final List<QueryMemory> statements = new ArrayList<>();

  @Test
  void accountThatFillsTheTemporaryFilesLeavesASmallShare(@TempDir Path directory) {
    resources.setSpillLimit(directory, STATEMENT_BYTES);
    spillBytes(1, STATEMENT_BYTES);
    spillBytes(1, STATEMENT_BYTES);

    assertThatThrownBy(() -> spillBytes(1, 1)).hasFieldOrPropertyWithValue("code", 1114);
    spillBytes(2, SHARE_BYTES);
    assertThatThrownBy(() -> spillBytes(2, 1)).hasFieldOrPropertyWithValue("code", 1114);
    statements.forEach(QueryMemory::releaseAll);
    assertThat(resources.getSpilledBytes()).isZero();
  }

  private void spillBytes(long owner, int byteCount) {
    QueryMemory memory = resources.createParseMemory(() -> owner);
    statements.add(memory);
    memory.enableSpilling(() -> {});
    memory.getSpillFile().append(new byte[byteCount]);
  }
}
