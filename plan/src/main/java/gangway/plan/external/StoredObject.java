package gangway.plan.external;

/** One version of an object, as a listing has shown it. A read fails once the object has another {@code entityTag}. */
public record StoredObject(String key, long byteCount, String entityTag) {
    public StoredObject withKey(String newKey) {
        return new StoredObject(newKey, byteCount, entityTag);
    }
}
