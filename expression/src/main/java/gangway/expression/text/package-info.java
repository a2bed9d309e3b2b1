/**
 * PostgreSQL's text representation of each type, shared by casts, {@code COPY} and the wire protocol. The entry point
 * is {@link TextCodec}. Output uses {@code DateStyle = ISO} and {@code IntervalStyle = postgres}.
 */
@NullMarked
package gangway.expression.text;

import org.jspecify.annotations.NullMarked;
