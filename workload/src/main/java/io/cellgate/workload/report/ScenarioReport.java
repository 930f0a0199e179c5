package io.cellgate.workload.report;

import java.util.List;

/**
 * What a fault scenario adds to a result.
 *
 * @param lostSite the site whose clients move to other routers, or an empty string
 */
public record ScenarioReport(
    String name,
    int faultStartSecond,
    int faultEndSecond,
    String lostSite,
    List<HealthSample> health,
    List<Verdict> verdicts) {}
