package gangway.plan;

/**
 * A part of an exchange in which every producer has one stream to every consumer, and ends it even if it carried no row.
 *
 * @param producers worker indexes in ascending order
 * @param consumers worker indexes in ascending order, or only {@link Stage#COORDINATOR}
 * @param partitioning its worker map names only {@code consumers}
 */
public record StreamGroup(int[] producers, int[] consumers, Partitioning partitioning) {}
