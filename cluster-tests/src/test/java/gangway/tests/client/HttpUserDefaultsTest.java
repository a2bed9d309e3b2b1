package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

class HttpUserDefaultsTest extends ClientTestBase {
    @Test
    void statementHasTheSettingsOfANewConnection() throws Exception {
        client.execute(
                "CREATE TEAM finance; CREATE USER ana TEAM finance",
                "CREATE SCHEMA ledger AUTHORIZATION finance",
                "CREATE TABLE public.events (day date, author text); GRANT ALL ON public.events TO PUBLIC",
                "SET ROLE finance; CREATE TABLE ledger.events (day date, author text); RESET ROLE",
                "ALTER USER ana SET search_path = ledger",
                "ALTER USER ana SET TimeZone = 'Asia/Tokyo'");
        String insert =
                "{\"sql\": \"INSERT INTO events VALUES ('2027-01-01 20:00Z'::timestamptz::date, current_user)\"}";

        HttpResponse<String> response = cluster.sendHttp(1, "ana", "POST", "/v1/queries", insert);

        assertThat(response.statusCode()).as(response.body()).isEqualTo(202);
        client.waitForRows("TABLE ledger.events", "2027-01-02|ana");

        client.execute("ALTER USER ana SET default_transaction_read_only = on");
        assertThat(cluster.sendHttp(1, "ana", "POST", "/v1/queries", insert).body())
                .contains("25006");
    }
}
