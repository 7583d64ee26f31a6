package com.rakestone.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.TextFiles;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.ArchRuleDefinition;
import com.tngtech.archunit.library.dependencies.SlicesRuleDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Maven exposes transitive dependencies, so only this test keeps a module from using them. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            // From the phase "package" on, another module's test classes come in a jar, which that option includes.
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("com.rakestone");

    @ParameterizedTest
    @CsvSource(textBlock = """
            protocol, protocol
            transport, protocol
            fix, protocol transport
            storage, protocol
            legacy, legacy
            engine, protocol legacy
            replication, protocol transport storage
            eventstore, protocol storage
            client, protocol transport
            config, protocol transport client
            admin, protocol transport engine.api config
            acceptor, protocol transport fix client engine.api config
            venue, protocol transport storage config
            ouchvenue, protocol transport storage config venue
            fixvenue, protocol transport storage config venue
            gateway, protocol transport fix storage replication engine eventstore config admin acceptor
            warmup,      protocol transport fix storage replication engine eventstore client config venue gateway acceptor
            audit, protocol storage engine eventstore config venue.ledger
            checker, protocol config venue.ledger
            supervisor, protocol config admin
            bench, protocol transport fix storage client engine.api config admin venue fixvenue ouchvenue checker supervisor
            """)
    void moduleUsesOnlyListedModules(String module, String allowedModules) {
        String[] allowedPackages = Stream.of((module + " " + allowedModules).split(" ", -1))
                .map(ArchitectureTest::toPackage)
                .toArray(String[]::new);

        ArchRuleDefinition.noClasses()
                .that()
                .resideInAPackage(toPackage(module))
                .should()
                .dependOnClassesThat(resideInAPackage("com.rakestone..").and(resideOutsideOfPackages(allowedPackages)))
                .check(CLASSES);
    }

    @Test
    void onlyConversionUsesFrozenEngine() {
        ArchRuleDefinition.noClasses()
                .that()
                .resideOutsideOfPackages(toPackage("legacy"), toPackage("engine.upgrade"))
                .should()
                .dependOnClassesThat(resideInAPackage(toPackage("legacy")))
                .check(CLASSES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"com.rakestone.engine.fix", "com.rakestone.engine.ouch"})
    void onlyTheEntryPointsOfTheEngineUseASessionLayer(String layerPackage) {
        ArchRuleDefinition.noClasses()
                .that()
                .resideOutsideOfPackages("com.rakestone.engine", layerPackage)
                .should()
                .dependOnClassesThat()
                .resideInAPackage(layerPackage)
                .check(CLASSES);
    }

    @Test
    void orderAndRiskCodeUsesNoVenueCode() {
        ArchRuleDefinition.noClasses()
                .that()
                .resideInAnyPackage(
                        "com.rakestone.engine.order",
                        "com.rakestone.engine.risk",
                        "com.rakestone.engine.strategy",
                        "com.rakestone.engine.state")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("com.rakestone.engine.venue")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("com.rakestone..*(Fix(?!edPoint)|Ouch|Inbound|OutboundMessage|Sequenced)[^.]*")
                .check(CLASSES);
    }

    @Test
    void engineReadsNoClockRandomSourceFileOrSocket() {
        ArchRuleDefinition.noClasses()
                .that()
                .resideInAPackage(toPackage("engine"))
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(".*(Clock|Random|RandomGenerator)")
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
                .check(CLASSES);
    }

    @Test
    void replicationPackagesHaveNoCycle() {
        SlicesRuleDefinition.slices()
                .matching("com.rakestone.replication.(*)..")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    /** The venue simulator is the counterparty of the JIT warm-up. */
    @Test
    void gatewayClassPathHasNoTooling() {
        List<String> artifactIds = Pattern.compile(":([^:]+):jar:")
                .matcher(TextFiles.read(Path.of("../node/target/runtime-dependencies.txt")))
                .results()
                .map(match -> match.group(1))
                .toList();

        assertThat(artifactIds)
                .contains("rakestone-gateway")
                .doesNotContain("fastutil-core", "sbe-tool", "bcprov-jdk18on", "mina-core")
                .noneMatch(artifactId -> artifactId.startsWith("quickfixj"));
        assertThat(artifactIds)
                .filteredOn(artifactId -> artifactId.startsWith("rakestone-"))
                .allMatch(artifactId -> artifactId.matches(
                        "rakestone-(protocol|transport|boringssl|fix|fix-acceptor|storage|replication|engine|engine-v4"
                                + "|eventstore|client|config|admin|gateway|node|warmup|venue|\\w+-adapter)"));
    }

    private static String toPackage(String module) {
        return "com.rakestone." + module + "..";
    }
}
