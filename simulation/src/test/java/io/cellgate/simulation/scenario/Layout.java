package io.cellgate.simulation.scenario;

import static org.junit.platform.commons.support.AnnotationSupport.isAnnotated;

import io.cellgate.simulation.cluster.ClusterConfig;
import java.lang.annotation.Annotation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ClassTemplateInvocationContext;
import org.junit.jupiter.api.extension.ClassTemplateInvocationContextProvider;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.Extension;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestInstancePostProcessor;

/** One run of a {@link Scenario} class, in one layout of replicas on nodes. */
enum Layout
    implements ClassTemplateInvocationContext, ExecutionCondition, TestInstancePostProcessor {
  ONE_REPLICA_PER_NODE(ClusterConfig.ONE_REPLICA_PER_NODE, SharedNodes.class),
  TWO_NODES_PER_SITE(2, OneReplicaPerNode.class);

  private final int nodesPerSite;
  private final Class<? extends Annotation> excludingAnnotation;

  Layout(int nodesPerSite, Class<? extends Annotation> excludingAnnotation) {
    this.nodesPerSite = nodesPerSite;
    this.excludingAnnotation = excludingAnnotation;
  }

  @Override
  public String getDisplayName(int invocationIndex) {
    return name();
  }

  @Override
  public List<Extension> getAdditionalExtensions() {
    return List.of(this);
  }

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    return isAnnotated(context.getElement(), excludingAnnotation)
        ? ConditionEvaluationResult.disabled("The scenario needs the other layout")
        : ConditionEvaluationResult.enabled("The scenario runs in this layout");
  }

  @Override
  public void postProcessTestInstance(Object instance, ExtensionContext context) {
    ((Scenario) instance).createCluster(nodesPerSite);
  }

  /** Supplies the layouts that a class's annotations allow. */
  static final class Provider implements ClassTemplateInvocationContextProvider {
    @Override
    public boolean supportsClassTemplate(ExtensionContext context) {
      return true;
    }

    @Override
    public Stream<Layout> provideClassTemplateInvocationContexts(ExtensionContext context) {
      return Stream.of(values())
          .filter(layout -> !layout.evaluateExecutionCondition(context).isDisabled());
    }
  }
}
