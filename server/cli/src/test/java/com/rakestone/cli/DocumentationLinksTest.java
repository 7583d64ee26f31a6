package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.TextFiles;
import java.io.File;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every relative link resolves to a file and a heading, in the checkout and in the distribution. */
class DocumentationLinksTest {
    private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
    private static final Set<String> GENERATED_DIRECTORIES = Set.of("target", "build", "venv");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)\\s]+)\\)");
    private static final Pattern PATH_FROM_ROOT =
            Pattern.compile("(?<![\\w/.-])((?:docs|journal)/[\\w/.-]+\\.md(?:#[\\w-]+)?)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
    private static final Pattern ASSEMBLY_INCLUDE = Pattern.compile("<include>(.+)</include>");

    private final List<Path> files = listFiles(ROOT.toFile()).toList();

    @Test
    void linksResolveInCheckout() {
        assertThat(findDeadLinks(Files::exists)).isEmpty();
    }

    @Test
    void linksResolveInDistribution() {
        List<PathMatcher> includes = findMatches(ASSEMBLY_INCLUDE, Path.of("src/assembly/distribution.xml"))
                .map(glob -> FileSystems.getDefault().getPathMatcher("glob:" + glob))
                .toList();

        assertThat(findDeadLinks(path -> includes.stream().anyMatch(include -> include.matches(ROOT.relativize(path)))))
                .isEmpty();
    }

    /** The journal is exempt because it cites other projects' docs directories. */
    @Test
    void pathsInCodeAlertsAndDocumentsResolve() {
        assertThat(files.stream()
                        .filter(file -> file.toString().matches(".*\\.(java|py|md|yml|options)"))
                        .filter(file -> !file.startsWith(ROOT.resolve("journal")))
                        .flatMap(file -> findMatches(PATH_FROM_ROOT, file)
                                .filter(path -> !isResolvable(ROOT.resolve("README.md"), path, Files::exists))
                                .map(path -> ROOT.relativize(file) + ": " + path)))
                .isEmpty();
    }

    private List<String> findDeadLinks(Predicate<Path> isIncluded) {
        List<Path> documents = files.stream()
                .filter(file -> file.toString().endsWith(".md") && isIncluded.test(file))
                .toList();
        assertThat(documents).contains(ROOT.resolve("README.md"), ROOT.resolve("docs/upgrading.md"));
        return documents.stream()
                .flatMap(document -> findMatches(RELATIVE_LINK, document)
                        .filter(link -> !isResolvable(document, link, isIncluded))
                        .map(link -> ROOT.relativize(document) + ": " + link))
                .toList();
    }

    private static boolean isResolvable(Path document, String link, Predicate<Path> isIncluded) {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty()
                ? document
                : document.resolveSibling(parts[0]).normalize();
        return Files.exists(target)
                && isIncluded.test(target)
                && (parts.length == 1
                        || findMatches(HEADING, target)
                                .map(DocumentationLinksTest::convertToAnchor)
                                .anyMatch(parts[1]::equals));
    }

    private static String convertToAnchor(String heading) {
        return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
    }

    private static Stream<String> findMatches(Pattern pattern, Path file) {
        return pattern.matcher(TextFiles.read(file)).results().map(match -> match.group(1));
    }

    private static Stream<Path> listFiles(File directory) {
        return Arrays.stream(Objects.requireNonNull(directory.listFiles()))
                .filter(file -> !file.getName().startsWith(".") && !GENERATED_DIRECTORIES.contains(file.getName()))
                .flatMap(file -> file.isDirectory() ? listFiles(file) : Stream.of(file.toPath()));
    }
}
