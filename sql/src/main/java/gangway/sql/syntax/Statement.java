package gangway.sql.syntax;

/** A parsed statement. */
public sealed interface Statement
        permits Query, DataStatement, SchemaStatement, SessionStatement, AdministrationStatement {}
