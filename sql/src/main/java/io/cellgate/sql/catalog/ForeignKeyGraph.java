package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.ForeignKeyLink;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The foreign keys of one catalog, by child table and by parent table. Immutable. */
public final class ForeignKeyGraph {
  /** What a write sees on a node, or while {@code foreign_key_checks} is 0. */
  public static final ForeignKeyGraph EMPTY = new ForeignKeyGraph();

  private final Map<Long, List<Edge>> edgesByChildId = new HashMap<>();
  private final Map<Long, List<Edge>> edgesByParentId = new HashMap<>();

  /**
   * One foreign key with its tables.
   *
   * @param parent null if the table does not exist
   * @param isPending whether a schema job is validating it. A violation then fails the job, and not
   *     the write
   */
  public record Edge(
      ForeignKeyLink link, GuardedTable child, @Nullable GuardedTable parent, boolean isPending) {
    public IndexDefinition getChildIndex() {
      return child.definition().getIndex(link.childIndexId());
    }

    public IndexDefinition getParentIndex() {
      return requireNonNull(parent)
          .definition()
          .getIndex(requireNonNull(link.parentKey()).indexId());
    }
  }

  private ForeignKeyGraph() {}

  ForeignKeyGraph(Catalog catalog, Collection<CatalogTable> tables) {
    for (CatalogTable table : tables) {
      TableDefinition child = table.definition();
      for (ForeignKey key : child.constraints().foreignKeys()) {
        addEdge(
            catalog,
            table,
            ForeignKeyLink.resolve(
                key, child, catalog.findTable(key.parentDatabase(), key.parentTable())),
            false);
      }
      child.getPendingLinks().forEach(link -> addEdge(catalog, table, link, true));
    }
    // InnoDB's orders, which decide the error of a write that violates several keys.
    edgesByChildId
        .values()
        .forEach(edges ->
            edges.sort(
                Comparator.comparingInt(edge ->
                    IndexOrder.sortIndexes(edge.child.definition())
                        .indexOf(edge.getChildIndex()))));
    edgesByParentId
        .values()
        .forEach(edges ->
            edges.sort(
                Comparator.comparingInt((Edge edge) ->
                        IndexOrder.sortIndexes(requireNonNull(edge.parent).definition())
                            .indexOf(edge.getParentIndex()))
                    .thenComparing(edge ->
                        edge.child.definition().database() + "/" + edge.link.key().name())));
  }

  public List<Edge> getEdgesToParents(TableDefinition child) {
    return edgesByChildId.getOrDefault(child.id(), List.of());
  }

  public List<Edge> getEdgesToChildren(TableDefinition parent) {
    return edgesByParentId.getOrDefault(parent.id(), List.of());
  }

  /** Returns the columns of {@code child} whose change needs a check of a parent. */
  public List<Integer> getReferencingColumns(TableDefinition child) {
    return getEdgesToParents(child).stream()
        .flatMap(edge ->
            Stream.concat(
                child.getPrimaryKey().columns().stream(),
                edge.isPending
                    ? edge.getChildIndex().getSourceColumns(child).stream()
                    : edge.link.key().columns().stream().map(child::findColumn)))
        .toList();
  }

  public List<Integer> getReferencedColumns(TableDefinition parent) {
    return getEdgesToChildren(parent).stream()
        .flatMap(edge -> edge.getParentIndex().columns().stream())
        .toList();
  }

  public DeleteEffects findDeleteEffects(TableDefinition parent) {
    DeleteEffects effects = new DeleteEffects();
    effects.addDeletion(parent);
    return effects;
  }

  /** What the actions of a DELETE can change, at any depth. */
  public final class DeleteEffects {
    private final Set<Long> deletedTableIds = new HashSet<>();
    private final Map<Long, Set<Integer>> assignedColumnsByTableId = new HashMap<>();

    private final Set<ForeignKeyLink> followedLinks = new HashSet<>();

    private DeleteEffects() {}

    /** Returns whether the action of {@code edge} can run. */
    public boolean follows(Edge edge) {
      return followedLinks.contains(edge.link);
    }

    public boolean canDelete(long tableId) {
      return deletedTableIds.contains(tableId);
    }

    public boolean canChange(long tableId) {
      return deletedTableIds.contains(tableId) || assignedColumnsByTableId.containsKey(tableId);
    }

    public boolean canAssign(long tableId, int column) {
      return assignedColumnsByTableId.getOrDefault(tableId, Set.of()).contains(column);
    }

    private void addDeletion(TableDefinition parent) {
      for (Edge edge : getEdgesToChildren(parent)) {
        ForeignKey.Action action = edge.link.key().onDelete();
        if (action.changesChildren()) {
          followedLinks.add(edge.link);
        }
        if (action == ForeignKey.Action.SET_NULL) {
          addAssignment(edge);
        } else if (action == ForeignKey.Action.CASCADE
            && deletedTableIds.add(edge.child.definition().id())) {
          addDeletion(edge.child.definition());
        }
      }
    }

    private void addAssignment(Edge edge) {
      followedLinks.add(edge.link);
      TableDefinition child = edge.child.definition();
      List<Integer> columns = edge.link.key().columns().stream().map(child::findColumn).toList();
      if (assignedColumnsByTableId
          .computeIfAbsent(child.id(), _ -> new HashSet<>())
          .addAll(columns)) {
        getEdgesToChildren(child).stream()
            .filter(next ->
                next.link.key().onUpdate().changesChildren()
                    && !Collections.disjoint(next.getParentIndex().columns(), columns))
            .forEach(this::addAssignment);
      }
    }
  }

  private void addEdge(
      Catalog catalog, CatalogTable child, ForeignKeyLink link, boolean isPending) {
    ForeignKeyLink.ParentKey parentKey = link.parentKey();
    CatalogTable parent = parentKey == null ? null : catalog.findTableById(parentKey.tableId());
    if (isPending
        && (parent == null
            || parent.findIndex(requireNonNull(parentKey).indexId()) == null
            || child.findIndex(link.childIndexId()) == null)) {
      return; // Other DDL has removed an index or the parent, so the job cannot complete.
    }
    Edge edge =
        new Edge(
            link,
            new GuardedTable(child.definition(), catalog.getGuard(child.definition())),
            parent == null
                ? null
                : new GuardedTable(parent.definition(), catalog.getGuard(parent.definition())),
            isPending);
    edgesByChildId.computeIfAbsent(child.definition().id(), _ -> new ArrayList<>()).add(edge);
    if (parent != null) {
      edgesByParentId.computeIfAbsent(parent.definition().id(), _ -> new ArrayList<>()).add(edge);
    }
  }
}
