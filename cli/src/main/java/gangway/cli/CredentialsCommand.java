package gangway.cli;

import gangway.node.credentials.Credentials;
import gangway.node.credentials.CredentialsGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code gangway credentials}. */
@Command(name = "credentials", description = "Manages the cluster's certificates.")
final class CredentialsCommand {
    @Command(name = "create", description = "Makes the certificates and the first admin password.")
    void createCredentials(
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "DIRECTORY",
                            description = "Where to write the files.")
                    Path directory,
            @Option(
                            names = "--hosts",
                            split = ",",
                            paramLabel = "HOST",
                            defaultValue = "localhost,127.0.0.1",
                            description =
                                    "The coordinator names and addresses that clients verify. Default: ${DEFAULT-VALUE}.")
                    List<String> hosts)
            throws IOException, GeneralSecurityException {
        CredentialsGenerator.generateCredentials(directory, hosts);
        System.out.printf("Created in %s, for each node's --credentials:%n", directory);
        System.out.printf("  %-15s the authority that nodes and clients trust%n", Credentials.AUTHORITY_FILE);
        System.out.printf("  %-15s the nodes' private key and certificate%n", Credentials.KEY_STORE_FILE);
        System.out.printf(
                "  %-15s the first password of user admin; only coordinators need it%n",
                Credentials.ADMIN_PASSWORD_FILE);
    }
}
