package gangway.control.catalog;

/** A committed write whose files the replicas of its table must hold. */
public interface StoredWrite {
    long writeId();

    /** Returns the catalog version that added the write. */
    long commitVersion();

    /** Returns a bit for each shard in which the write has a file. */
    long[] shardBitmap();

    default boolean hasShard(int shard) {
        long[] bitmap = shardBitmap();
        int wordIndex = shard / Long.SIZE;
        return wordIndex < bitmap.length && (bitmap[wordIndex] >>> shard & 1) != 0;
    }
}
