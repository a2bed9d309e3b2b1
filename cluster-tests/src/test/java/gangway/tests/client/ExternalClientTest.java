package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PostgresServer;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the pytest modules that drive psql and the Python libraries. */
class ExternalClientTest extends ClientTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "test_psql.py",
                "test_tools.py",
                "test_psycopg.py",
                "test_sqlalchemy.py",
                "test_feeds.py",
                "test_dbt_statements.py"
            })
    void passesPythonModule(String moduleName) {
        Path programDirectory = PostgresServer.findProgramDirectory();
        ProcessBuilder pytest = new ProcessBuilder(
                        programDirectory.resolve("python").toString(),
                        "-m",
                        "pytest",
                        "-q",
                        "--tb=short",
                        "-p",
                        "no:cacheprovider",
                        moduleName)
                .directory(GangwayCommand.HOME
                        .resolve("cluster-tests/src/test/python")
                        .toFile());
        pytest.environment()
                .putAll(Map.of(
                        "PGHOST",
                        "127.0.0.1",
                        "PGPORT",
                        Integer.toString(getSqlPort(0)),
                        "PGUSER",
                        "analytics",
                        "PGDATABASE",
                        "gangway"));

        assertThat(GangwayCommand.runProcess(pytest).requireSuccess()).contains(" passed");
    }
}
