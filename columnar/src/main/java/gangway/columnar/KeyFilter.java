package gangway.columnar;

/** A superset of a join's build keys, by which a scan drops rows. One thread adds keys; afterwards any number may test. */
public sealed interface KeyFilter permits IntegerKeyFilter, TextKeyFilter {
    long getRetainedBytes();
}
