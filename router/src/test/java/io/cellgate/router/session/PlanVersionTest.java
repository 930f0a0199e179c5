package io.cellgate.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.version.ClusterVersion;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Raises the version of its JVM, so no other test of this module may have the same tag. */
@Tag("oldestClusterVersion")
class PlanVersionTest extends SessionFixture {
  @Test
  void planIsCreatedAgainAfterClusterVersionRises() throws IOException, SQLException {
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("60");
    LongAdder createdPlans = server.getFirstState().counters.createdPlans;
    long planCount = createdPlans.sum();

    ClusterVersion.PROCESS.raiseVersions(ClusterVersion.NEWEST, ClusterVersion.NEWEST);

    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("60");
    assertThat(Sql.queryRow(connection, TOTAL)).isEqualTo("60");
    assertThat(createdPlans.sum()).isEqualTo(planCount + 1);
  }
}
