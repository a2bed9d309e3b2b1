package gangway.control.catalog;

import static gangway.control.catalog.StateSizes.findGetter;
import static gangway.control.catalog.StateSizes.readComponent;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.pcollections.OrderedPMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * Compares two versions of a map or set. Those of a persistent collection share most subtrees, which it skips. PCollections has
 * no such operation, so this class reads the fields of its trees.
 */
final class CollectionDifferences {
    /** {@code countChange} is 1 for an added key, -1 for a removed one, and otherwise 0. */
    interface EntryVisitor {
        void visitEntry(@Nullable Object key, @Nullable Object before, @Nullable Object after, int countChange);
    }

    private static final MethodHandle MAP_ROOT = findGetter(TreePMap.class, "tree");
    private static final MethodHandle SET_ROOT = findGetter(TreePSet.class, "tree");
    private static final MethodHandle ORDERED_ENTRIES = findGetter(OrderedPMap.class, "entries");
    private static final Class<?> NODE_CLASS = requireNonNull(readComponent(MAP_ROOT, TreePMap.<Long, Long>empty()))
            .getClass();
    private static final MethodHandle LEFT = findGetter(NODE_CLASS, "left");
    private static final MethodHandle RIGHT = findGetter(NODE_CLASS, "right");
    private static final MethodHandle HEIGHT = findGetter(NODE_CLASS, "height");

    private CollectionDifferences() {}

    /** Visits the keys that only one map has, or whose values are different objects. */
    static void compareMaps(Map<?, ?> before, Map<?, ?> after, EntryVisitor visitor) {
        Object oldRoot = findRoot(before);
        Object newRoot = findRoot(after);
        if (oldRoot == null || newRoot == null || before.getClass() != after.getClass()) {
            compareEntries(new HashMap<>(before), after, visitor);
            return;
        }
        Map<@Nullable Object, @Nullable Object> oldEntries = new HashMap<>();
        Map<@Nullable Object, @Nullable Object> newEntries = new HashMap<>();
        visitUnsharedNodes(oldRoot, newRoot, (node, sign) -> {
            Map.Entry<?, ?> entry = before instanceof OrderedPMap ? (Map.Entry<?, ?>) node.getValue() : node;
            (sign < 0 ? oldEntries : newEntries).put(entry.getKey(), entry.getValue());
        });
        compareEntries(oldEntries, newEntries, visitor);
    }

    /** Passes removed elements with -1, and added ones with 1. An element of both sets may be passed once with each. */
    static void compareSets(Set<?> before, Set<?> after, ObjIntConsumer<Object> visitor) {
        if (before instanceof TreePSet && after instanceof TreePSet) {
            visitUnsharedNodes(
                    requireNonNull(readComponent(SET_ROOT, before)),
                    requireNonNull(readComponent(SET_ROOT, after)),
                    (node, sign) -> visitor.accept(node.getKey(), sign));
        } else {
            before.forEach(element -> visitor.accept(element, -1));
            after.forEach(element -> visitor.accept(element, 1));
        }
    }

    /** Consumes {@code before}. */
    @SuppressWarnings("ReferenceEquality")
    private static void compareEntries(
            Map<@Nullable Object, @Nullable Object> before, Map<?, ?> after, EntryVisitor visitor) {
        after.forEach((key, value) -> {
            boolean isAdded = !before.containsKey(key);
            Object oldValue = before.remove(key);
            if (isAdded || oldValue != value) {
                visitor.visitEntry(key, oldValue, value, isAdded ? 1 : 0);
            }
        });
        before.forEach((key, value) -> visitor.visitEntry(key, value, null, -1));
    }

    private static @Nullable Object findRoot(Object map) {
        if (map instanceof OrderedPMap) {
            return findRoot(requireNonNull(readComponent(ORDERED_ENTRIES, map)));
        }
        return map instanceof TreePMap ? readComponent(MAP_ROOT, map) : null;
    }

    /** Descends both trees by height, so that a shared subtree is met on both sides in the same step. */
    private static void visitUnsharedNodes(Object oldRoot, Object newRoot, ObjIntConsumer<Map.Entry<?, ?>> visitor) {
        Set<Object> oldNodes = Sets.newIdentityHashSet();
        Set<Object> newNodes = Sets.newIdentityHashSet();
        addNode(oldRoot, oldNodes, newNodes);
        addNode(newRoot, newNodes, oldNodes);
        for (int height = Math.max(getHeight(oldRoot), getHeight(newRoot)); height > 0; height--) {
            expandNodes(height, oldNodes, newNodes, -1, visitor);
            expandNodes(height, newNodes, oldNodes, 1, visitor);
        }
    }

    private static void expandNodes(
            int height, Set<Object> nodes, Set<Object> otherNodes, int sign, ObjIntConsumer<Map.Entry<?, ?>> visitor) {
        for (Object node : nodes.toArray()) {
            if (getHeight(node) == height) {
                nodes.remove(node);
                visitor.accept((Map.Entry<?, ?>) node, sign);
                addNode(requireNonNull(readComponent(LEFT, node)), nodes, otherNodes);
                addNode(requireNonNull(readComponent(RIGHT, node)), nodes, otherNodes);
            }
        }
    }

    private static void addNode(Object node, Set<Object> nodes, Set<Object> otherNodes) {
        if (getHeight(node) > 0 && !otherNodes.remove(node)) {
            nodes.add(node);
        }
    }

    private static int getHeight(Object node) {
        return (Integer) requireNonNull(readComponent(HEIGHT, node));
    }
}
