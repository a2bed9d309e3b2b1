package gangway.rpc;

/** A message whose byte arrays never change, so that its frame can refer to them instead of copying them. */
public interface BulkMessage {}
