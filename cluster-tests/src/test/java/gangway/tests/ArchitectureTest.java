package gangway.tests;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import gangway.worker.WorkerMain;
import java.io.File;
import java.time.ZoneId;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("gangway");

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            columnar,    ''
            transport,   ''
            storage,     columnar
            expression,  columnar
            formats,     columnar expression
            plan,        columnar expression
            objectstore, columnar expression plan
            engine,      columnar expression plan
            sql,         columnar expression plan
            planner,     columnar expression plan sql
            control,     columnar expression plan
            node,        columnar transport
            rpc,         columnar expression plan control transport node
            migration,   columnar expression plan control rpc
            manager,     columnar plan control transport node rpc migration
            worker,      columnar expression plan control transport node rpc engine storage formats objectstore
            coordinator, columnar expression plan control transport node rpc engine formats sql planner objectstore
            """)
    void moduleDependsOnlyOnLowerModules(String module, String lowerModules) {
        String[] allowedPackages = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(module + " " + lowerModules)
                .map(name -> "gangway." + name + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage("gangway." + module + "..")
                .should()
                .dependOnClassesThat(resideInAnyPackage("gangway..").and(not(resideInAnyPackage(allowedPackages))))
                .check(CLASSES);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "io.microraft.., gangway.manager.raft",
        "dev.hardwood.., gangway.formats.file",
        "software.amazon.., gangway.objectstore"
    })
    void libraryHasOneUser(String libraryPackage, String userPackage) {
        noClasses()
                .that()
                .resideOutsideOfPackage(userPackage)
                .should()
                .dependOnClassesThat()
                .resideInAPackage(libraryPackage)
                .check(CLASSES);
    }

    @Test
    void stateMachinesUseNoClockThreadOrIo() {
        noClasses()
                .that()
                .resideInAnyPackage("gangway.control..", "gangway.manager.raft")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.channels..", "java.nio.file..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java.*\\.(Thread|ThreadLocalRandom|Executors)")
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(CLASSES);
    }

    @Test
    void onlyTimeZonesResolvesZoneNames() {
        noClasses()
                .that()
                .haveNameNotMatching("gangway\\.expression\\.value\\.(TimeZones|ShippedZones)")
                .should()
                .accessTargetWhere(target(nameMatching("of|systemDefault|getAvailableZoneIds"))
                        .and(target(owner(type(ZoneId.class)))))
                .check(CLASSES);
    }

    @Test
    void engineAndStorageUseNoSockets() {
        noClasses()
                .that()
                .resideInAnyPackage("gangway.engine..", "gangway.storage..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("java\\..*Socket.*")
                .check(CLASSES);
    }

    @Test
    void workerClassPathHasNoPlannerRaftOrWebLibrary() throws Exception {
        try (JarFile jar = new JarFile(new File(WorkerMain.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI()))) {
            assertThat(jar.getManifest().getMainAttributes().getValue("Class-Path"))
                    .contains("gangway-engine")
                    .doesNotContain("gangway-planner", "microraft", "gangway-coordinator")
                    // The S3 client has a relocated parser for its own resources.
                    .doesNotContainPattern("(?<!third-party-)jackson");
        }
    }
}
