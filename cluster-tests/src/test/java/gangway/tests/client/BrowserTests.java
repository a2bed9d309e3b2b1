package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.tests.fixture.GangwayCommand;
import java.util.Map;

/** Runs the console's tests, which are written in JavaScript. */
final class BrowserTests {
    private BrowserTests() {}

    /** Also installs the npm packages. */
    @CanIgnoreReturnValue
    static String findBrowser() {
        return GangwayCommand.runProcess(new ProcessBuilder(
                        GangwayCommand.HOME.resolve("bin/find-browser").toString()))
                .requireSuccess()
                .lines()
                .toList()
                .getLast();
    }

    static void assertPasses(String fileName, Map<String, String> environment) {
        ProcessBuilder node = new ProcessBuilder(
                        "node", "--test", "--test-reporter=tap", "src/test/javascript/" + fileName)
                .directory(GangwayCommand.HOME.resolve("coordinator").toFile());
        node.environment().putAll(environment);
        node.environment().put("GANGWAY_BROWSER", findBrowser());
        assertThat(GangwayCommand.runProcess(node).requireSuccess()).containsPattern("# pass [1-9]");
    }
}
