package gangway.formats;

import gangway.columnar.DataType;

/** A column of a {@code COPY} stream. A reader refuses NULL with 23502 unless {@code isNullable}. */
public record CopyColumn(String name, DataType type, boolean isNullable) {}
