/**
 * The binary encoding of messages, Raft log entries and snapshots, derived from declared Java types. The entry point is
 * {@link Codec#of}. The input never names a class, so only declared types are instantiated.
 *
 * <pre>
 * int, long         zigzag varint
 * record            varint (component count + 1), then the components in order
 * sealed interface  int32 hash of the case's simple name, then the case
 * enum              int32 hash of the constant's name
 * string, array,
 * collection, map   varint (length + 1), then the elements
 * Object            one byte for the class of a boxed SQL value, then the value
 * null              0 in place of the count, hash or class
 * </pre>
 *
 * <p>Stored data stays readable when a component is appended to a record, or a case or constant is added in any
 * position. An absent component decodes as zero, false, an empty collection or null. Renaming a case or constant, and
 * removing, reordering or retyping components, changes the format. An addition needs a {@link
 * gangway.columnar.SinceVersion}, so that the previous release can read the output until the upgrade is finalized.
 */
@NullMarked
package gangway.rpc.codec;

import org.jspecify.annotations.NullMarked;
