package io.cellgate.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private static final Optional<InetAddress> ADDRESS =
      Optional.of(InetAddress.ofLiteral("192.0.2.1"));

  /** The answer for every host that {@link #answers} lacks. */
  private final CompletableFuture<Optional<InetAddress>> lateAnswer = new CompletableFuture<>();

  private final Map<String, Optional<InetAddress>> answers = new ConcurrentHashMap<>();
  private final HostResolver resolver =
      new HostResolver(host -> answers.containsKey(host) ? answers.get(host) : lateAnswer.join());

  @AfterEach
  void endLookups() {
    lateAnswer.complete(Optional.empty());
  }

  @Test
  void blockedLookupsAreSharedAndDelayNoOtherHost() throws Exception {
    for (int index = 0; index < 20; index++) {
      assertThat(resolver.resolveHost("lost" + index))
          .isSameAs(resolver.resolveHost("lost" + index));
    }
    answers.put("healthy", ADDRESS);
    assertThat(resolveHost("healthy")).isEqualTo(ADDRESS);
  }

  @Test
  void failedOrBlockedLookupGivesTheLastAddress() throws Exception {
    answers.put("db1", Optional.empty());
    assertThat(resolveHost("db1")).isEmpty();
    answers.put("db1", ADDRESS);
    assertThat(resolveHost("db1")).isEqualTo(ADDRESS);
    answers.put("db1", Optional.empty());
    assertThat(resolveHost("db1")).isEqualTo(ADDRESS);
    answers.remove("db1");
    assertThat(resolveHost("db1")).isEqualTo(ADDRESS);
  }

  private Optional<InetAddress> resolveHost(String host) throws Exception {
    return resolver.resolveHost(host).get(30, SECONDS);
  }
}
