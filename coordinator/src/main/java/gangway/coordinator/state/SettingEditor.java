package gangway.coordinator.state;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.ticket.Priority;
import gangway.control.ticket.PriorityRules;
import org.jspecify.annotations.Nullable;

/** Reads and changes a session's settings, with the checks that depend on its user and its transaction. */
public final class SettingEditor {
    private final SessionState session;

    SettingEditor(SessionState session) {
        this.session = session;
    }

    public @Nullable String findSetting(String name) {
        return Setting.findSetting(name) == Setting.REQUEST_ID
                ? session.getRequestIds().getLatestId()
                : session.getSettings().findValue(name);
    }

    public String requireSetting(String name) {
        String value = findSetting(name);
        if (value == null) {
            throw Settings.createUnknownNameError(name);
        }
        return value;
    }

    /** Sets a value or, if {@code value} is null, resets it. A local value lasts until the transaction ends. */
    public void changeSetting(String name, @Nullable String value, boolean isLocal) {
        Setting.requireUserSettable(name);
        Setting setting = Setting.findSetting(name);
        if (setting == Setting.REQUEST_ID) {
            session.getRequestIds().setId(value == null ? "" : Settings.normalizeValue(name, value));
            return;
        }
        Transaction transaction = session.getTransaction();
        boolean isDefaultMode =
                setting == Setting.DEFAULT_TRANSACTION_ISOLATION || setting == Setting.DEFAULT_TRANSACTION_READ_ONLY;
        Settings newSettings = (isDefaultMode ? session.getSettings().withFixedModes() : session.getSettings())
                .withValue(name, value, isLocal);
        if (setting == Setting.TRANSACTION_ISOLATION
                && (transaction.hasAccessedData() || transaction.hasSavepoint())
                && !newSettings.getValue(setting).equals(session.getSettings().getValue(setting))) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION,
                    "SET TRANSACTION ISOLATION LEVEL must be called before any query or savepoint");
        }
        if (setting == Setting.TRANSACTION_READ_ONLY
                && (transaction.hasAccessedData() || transaction.hasSavepoint())
                && session.getSettings().getValue(setting).equals("on")
                && !newSettings.getValue(setting).equals("on")) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION,
                    "transaction read-write mode must be set before any query or savepoint");
        }
        if (setting == Setting.ROLE) {
            session.checkRole(newSettings);
        }
        if (setting == Setting.SNAPSHOT && value != null && !value.isEmpty()) {
            session.synchronizeCatalog();
            session.getCatalogView().requireSnapshot(value);
        }
        if (setting == Setting.PRIORITY && value != null) {
            checkPriority(Priority.fromSqlName(newSettings.getValue(setting)));
        }
        transaction.setSettings(newSettings);
    }

    /** Reports at once what the managers would answer to the session's next ticket. */
    private void checkPriority(Priority priority) {
        if (priority == Priority.BATCH) {
            return;
        }
        session.synchronizeCatalog();
        SqlError refusal = PriorityRules.findRefusal(
                session.getTransaction().getCatalog(),
                session.getLatestIdentity().userName(),
                session.resolveTeam(),
                priority);
        if (refusal != null) {
            throw new SqlException(refusal);
        }
    }

    public void resetSettings() {
        session.getRequestIds().setId("");
        session.getTransaction()
                .setSettings(session.getSettings().withFixedModes().withStartupValues());
    }
}
