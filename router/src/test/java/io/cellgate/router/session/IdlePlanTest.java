package io.cellgate.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.parser.Normalizer;
import java.lang.ref.SoftReference;
import java.sql.SQLException;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

/** No budget counts the plans of idle statements, so the collector must be able to drop them. */
class IdlePlanTest extends SessionFixture {
  @Test
  void planIsCreatedAgainAfterItsSoftReferenceIsCleared() throws SQLException {
    Sql.execute(connection, "CREATE VIEW total AS " + TOTAL);
    String query = "SELECT * FROM total";
    assertThat(Sql.queryRow(connection, query)).isEqualTo("60");
    byte[] text = query.getBytes(UTF_8);
    StatementTemplate template =
        server
            .getFirstState()
            .statements
            .getTemplate(new Normalizer().normalize(text, 0, text.length), connection.getCatalog());
    LongAdder createdPlans = server.getFirstState().counters.createdPlans;
    long planCount = createdPlans.sum();

    assertThat(template)
        .extracting("plans")
        .isInstanceOfSatisfying(SoftReference.class, SoftReference::clear);

    assertThat(Sql.queryRow(connection, query)).isEqualTo("60");
    assertThat(Sql.queryRow(connection, query)).isEqualTo("60");
    assertThat(createdPlans.sum()).isEqualTo(planCount + 1);
  }
}
