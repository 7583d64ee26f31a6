package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** A headless Chromium or Chrome from the PATH. Nothing is downloaded. */
final class Browser implements AutoCloseable {
    /** If this variable is set, a missing browser fails the test instead of skipping it. */
    private static final String REQUIRED_VARIABLE = "RAKESTONE_REQUIRE_BROWSER";

    private final ChromeDriver driver;

    Browser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium", "chromium-browser", "google-chrome"))
                .addArguments(
                        "--headless",
                        "--window-size=1400,1000",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-dev-shm-usage",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        options.setAcceptInsecureCerts(true); // The browser reaches only 127.0.0.1, and lacks each test's CA.
        if (System.getProperty("user.name").equals("root")) {
            // Chromium refuses to start its sandbox as root.
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .build(),
                options);
    }

    void openPage(String url) {
        driver.get(url);
    }

    void submitText(String selector, String text) {
        driver.findElement(By.cssSelector(selector)).sendKeys(text, Keys.ENTER);
    }

    void enterTextAndDoubleClick(String inputSelector, String text, String buttonSelector) {
        driver.findElement(By.cssSelector(inputSelector)).sendKeys(text);
        new Actions(driver)
                .doubleClick(driver.findElement(By.cssSelector(buttonSelector)))
                .perform();
    }

    /** Makes every request of this browser to one of {@code origins} fail. */
    void blockOrigins(String... origins) {
        driver.executeCdpCommand("Network.enable", Map.of());
        driver.executeCdpCommand(
                "Network.setBlockedURLs",
                Map.of("urls", Stream.of(origins).map(origin -> origin + "/*").toList()));
    }

    void setViewportWidth(int widthPx) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", widthPx, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    }

    /** Waits until the rendered text of the first element that matches {@code selector} contains {@code regex}. */
    void awaitText(String selector, String regex) {
        // One script reads the text, because the page may replace an element between two driver calls.
        await().atMost(ClusterTestBase.TIMEOUT)
                .untilAsserted(() -> assertThat((String) driver.executeScript(
                                "return document.querySelector(arguments[0])?.innerText", selector))
                        .as(selector)
                        .containsPattern(Pattern.compile(regex, Pattern.DOTALL)));
    }

    String evaluateScript(String expression) {
        return (String) driver.executeScript("return Promise.resolve(" + expression + ").then(String)");
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static File findProgram(String... names) {
        Optional<File> program = Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .flatMap(directory -> Stream.of(names).map(name -> new File(directory, name)))
                .filter(File::canExecute)
                .findFirst();
        String message = names[0]
                + " is not on the PATH; the browser test needs Debian's chromium and chromium-driver, or equivalents";
        assumeTrue(program.isPresent() || System.getenv(REQUIRED_VARIABLE) != null, message);
        return program.orElseThrow(() -> new AssertionError(message));
    }
}
