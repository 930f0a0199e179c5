package io.cellgate.sql.schema;

import static io.cellgate.core.KnownBugException.runCheck;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RowCopyTest {
  private static final long TABLE_ID = 1;
  private static final long FIRST_KEY = 8970700374669576917L;
  private static final long COLLIDING_KEY = 5192853885537767461L;

  @Test
  @ExpectedToFail(
      value = "K34: the row ids of DROP PRIMARY KEY are hashes of 63 bits",
      withExceptions = KnownBugException.class)
  void distinctKeysGetDistinctRowIds() {
    runCheck(
        "not to be equal to",
        () -> assertThat(computeRowId(1, FIRST_KEY)).isNotEqualTo(computeRowId(1, COLLIDING_KEY)));
  }

  @Test
  void nextJobSeparatesKeysThatCollided() {
    assertThat(computeRowId(2, FIRST_KEY)).isNotEqualTo(computeRowId(2, COLLIDING_KEY));
  }

  private static Object computeRowId(int jobId, long primaryKey) {
    ColumnDefinition rowId =
        new ColumnDefinition(
            ColumnDefinition.ROW_ID_NAME,
            SqlType.BIGINT,
            false,
            DefaultKind.NONE,
            null,
            true,
            false,
            "",
            null);
    TableDefinition target =
        new TableDefinition(
            TABLE_ID + 1,
            "app",
            "t",
            List.of(rowId),
            List.of(IndexDefinition.ofPrimaryKey(List.of(0))),
            0,
            Collation.DEFAULT,
            "");
    ByteWriter sourceKey =
        new ByteWriter().writeRaw(Keys.getIndexPrefix(TABLE_ID, IndexDefinition.PRIMARY_ID));
    Keys.appendValue(sourceKey, SqlType.BIGINT, primaryKey);
    Object[] values = new Object[1];
    RowCopy.assignRowId(
        target, values, RowCopy.getMarkerKey(TABLE_ID, jobId, sourceKey.toByteArray()));
    return requireNonNull(values[0]);
  }
}
