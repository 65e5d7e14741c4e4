package io.roundpack.report;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.roundpack.check.CheckedBound;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.records.ledger.TaskKindRecord;
import io.roundpack.report.RunReport.Argument;
import io.roundpack.report.RunReport.RootBound;
import io.roundpack.report.RunReport.Round;
import io.roundpack.search.Estimates;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

class ReportBrowserTest {
    private static final File DRIVER = new File("/usr/bin/chromedriver");
    private static final RootBound VOLUME_BOUND = new RootBound(2, Argument.VOLUME, List.of(), 0);
    private static final String LARGE_VMS = "name,cpu\na,6\nb,7\nc,6\n";

    @AutoClose("quit")
    private static ChromeDriver browser;

    private static final MoveSummary MOVES = new MoveSummary(
            MoveLimits.DEFAULT,
            2,
            0,
            1,
            List.of(new MoveSummary.TradeOff(2, 3, 2, 0, true), new MoveSummary.TradeOff(3, 1, 1, 0, false)));

    @TempDir
    private Path directory;

    @BeforeAll
    static void startBrowser() {
        assumeTrue(DRIVER.canExecute(), DRIVER + " is missing: install chromium-driver.");
        // Chromium's sandbox does not support root, which CI runs as. The browser opens only the tests' own files.
        browser = new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(DRIVER).build(),
                new ChromeOptions()
                        .addArguments(
                                "--headless",
                                "--no-sandbox",
                                "--window-size=1200,900",
                                "--host-resolver-rules=MAP * ~NOTFOUND"));
    }

    private Plan createPlan(String csv, int... hostByItem) throws IOException {
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("vms.csv"), csv),
                InputOptions.forHost(Map.of("cpu", "10")).withSpareHosts(1));
        return Plan.fromItemHosts(workload, hostByItem);
    }

    private void openReport(Plan plan, RootBound rootBound, int lowerBound) throws IOException {
        openReport(plan, rootBound, lowerBound, Outcome.EXECUTABLE, List.of());
    }

    private void openReport(Plan plan, RootBound rootBound, int lowerBound, Outcome outcome, List<String> caveats)
            throws IOException {
        List<Round> rounds = List.of(
                new Round(
                        0,
                        plan.getHostCount() + 1,
                        1,
                        0,
                        0,
                        0,
                        false,
                        Duration.ZERO,
                        Duration.ZERO,
                        ofSeconds(2),
                        List.of(),
                        Estimates.NONE),
                new Round(
                        1,
                        plan.getHostCount(),
                        lowerBound,
                        32,
                        5,
                        7,
                        true,
                        ofSeconds(1),
                        ofSeconds(4),
                        ofSeconds(10),
                        List.of(TaskKindRecord.newBuilder()
                                .setKind("dive")
                                .setTaskCount(32)
                                .setSlotCount(8)
                                .setWorkUnits(3_000_000_000L)
                                .build()),
                        new Estimates(OptionalDouble.of(lowerBound - 0.5))));
        byte[] html = ReportHtml.formatReport(new RunReport(
                "run-1",
                "deadline",
                outcome,
                plan,
                Optional.of(MOVES).filter(moves -> plan.getWorkload().hasCurrentHosts()),
                new CheckedBound(lowerBound, CheckedBound.Status.PASSED, "", Duration.ZERO, false),
                caveats,
                rootBound,
                rounds,
                ofSeconds(128),
                Optional.of(new TreeForecast(0.25, 4800, 8))));
        browser.get(Files.write(directory.resolve(ReportHtml.FILE_NAME), html)
                .toUri()
                .toString());
    }

    private static WebElement findElement(String selector) {
        return browser.findElement(By.cssSelector(selector));
    }

    @Test
    void optimalRunExplainsItsPricesAndLoads() throws IOException {
        openReport(createPlan(LARGE_VMS, 0, 1, 2), new RootBound(3, Argument.PRICES, List.of(9L, 10L, 9L), 0), 3);

        assertThat(findElement("h1").getText()).isEqualTo("3 VMs on 3 hosts: proven optimal");
        assertThat(findElement("#proof").getText())
                .contains("add up to 28", "more than 13", "2 hosts hold at most 26")
                .doesNotContain("Branching", "penalty");
        assertThat(findElement("#prices tbody tr").getText()).isEqualTo("b 10 76.9 70.0");
        assertThat(findElement("#hosts tbody .load").getCssValue("background-image"))
                .contains(" 60%");
    }

    /** One of three hosts is emptied, and either of the others can restart the VMs of the second. */
    private Plan createConsolidation() throws IOException {
        Path hosts = Files.writeString(
                directory.resolve("hosts.csv"),
                "name,memory,cost,link_speed\nh1,64GiB,100,1Gbit/s\nh2,64GiB,100,1Gbit/s\nh3,64GiB,200,1Gbit/s\n");
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(
                        directory.resolve("vms.csv"), "name,memory,current_host\na,7GiB,h1\nb,5GiB,h2\nc,16GiB,h3\n"),
                InputOptions.NONE.withReading(
                        new ReadOptions.Builder().setHostsFile(hosts.toString()).build()));
        return new Plan(workload, List.of("h1", "h2", "h2"))
                .withMigrations(List.of(new Plan.Migration("c", "h3", "h2", 1)));
    }

    @Test
    void headlineStatesTheSavingAndIsGreenWithoutACaveat() throws IOException {
        openReport(createConsolidation(), VOLUME_BOUND, 2);

        assertThat(findElement("h1").getText()).isEqualTo("3 VMs from 3 hosts to 2: proven optimal");
        assertThat(findElement(".verdict.safe").getText()).startsWith("Safe to run.");
        assertThat(findElement("#savings").getText()).contains("Cost saved\n200\n50.0%, from 400 to 200", "5 min");
        assertThat(findElement("#migrations svg path").getRect().height).isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "EXECUTABLE, 1, 0, Safe to run.",
        "EXECUTABLE, 2, 1, 'Safe to run, with 1 caveat.'",
        "HOSTS_MISSING, 2, 0, Do not run this plan."
    })
    void nothingIsGreenBesideACaveat(Outcome outcome, int lowerBound, int caveatCount, String expectedVerdict)
            throws IOException {
        openReport(
                createConsolidation(),
                VOLUME_BOUND,
                lowerBound,
                outcome,
                Collections.nCopies(caveatCount, "A caveat."));

        assertThat(findElement(".verdict").getText()).startsWith(expectedVerdict);
        assertThat(browser.findElements(By.className("safe"))).isEmpty();
    }

    @Test
    void resultOfApplyReplacesTheVerdict() throws IOException {
        openReport(createConsolidation(), VOLUME_BOUND, 2);
        String problem = "<!--/verdict--><img src=x> failed.";
        for (ApplyResult.Status status : List.of(ApplyResult.Status.NONE, ApplyResult.Status.PART)) {
            AppliedReport.updateFile(
                    directory,
                    new ApplyResult(
                            Instant.EPOCH,
                            Instant.EPOCH.plusSeconds(600),
                            List.of(new ApplyResult.Cluster(
                                    "",
                                    "id",
                                    status,
                                    9,
                                    7,
                                    2,
                                    1,
                                    List.of("h3"),
                                    List.of(),
                                    List.of(),
                                    List.of(problem)))));
        }
        browser.navigate().refresh();

        assertThat(browser.findElements(By.cssSelector(".verdict, .safe, img")))
                .singleElement()
                .extracting(WebElement::getText)
                .asString()
                .contains("Applied in part.", "took 10 min", "Moves made\n7\n9 planned", problem);
    }

    @Test
    void thresholdIsNetOfCutPenalties() throws IOException {
        openReport(
                createPlan("name,cpu\na,4\nb,4\nc,4\n", 0, 0, 1),
                new RootBound(2, Argument.PRICES, List.of(10L, 10L, 10L), 10),
                2);

        assertThat(findElement("#proof").getText())
                .contains("add up to 30", "less a penalty", "together are worth 20", "more than 19");
    }

    @Test
    void antiAffinityGroupThatSetsTheBoundIsNamedInsteadOfAResource() throws IOException {
        openReport(
                createPlan("name,cpu,anti_affinity_group\na,1,db\nb,1,db\n", 0, 1),
                new RootBound(2, Argument.ANTI_AFFINITY_GROUP, List.of(), 0),
                2);

        assertThat(findElement("#proof").getText())
                .contains("group, db, alone requires 2 hosts")
                .doesNotContain("cpu binding", "resource alone");
    }

    @Test
    void openGapIsNotCalledOptimal() throws IOException {
        openReport(createPlan(LARGE_VMS, 0, 1, 2), VOLUME_BOUND, 2);

        assertThat(findElement("h1").getText()).isEqualTo("3 VMs on 3 hosts: at most 1 above the optimum");
        assertThat(findElement("header").getText())
                .contains(
                        "25% done and needs 4,800 more worker-seconds",
                        "Stop reason: deadline",
                        "LP estimate, which is no bound, is 1.50",
                        "does not show whether the placement or the lower bound can improve");
    }

    @Test
    void chartsShowTheRoundsToScale() throws IOException {
        openReport(createPlan(LARGE_VMS, 0, 1, 2), VOLUME_BOUND, 3);

        Rectangle firstBar = findElement("#rounds tr:first-child .round").getRect();
        Rectangle secondBar = findElement("#rounds tr:last-child .round").getRect();
        assertThat(secondBar.x).isCloseTo(firstBar.x + firstBar.width, within(2));
        assertThat(secondBar.width).isCloseTo(4 * firstBar.width, within(5));
        assertThat(findElement("#rounds tbody").getText()).contains("1 cut short 3 3 32 5 7 8.00 2.50 dive 8.0");
        assertThat(findElement("#task-kinds tbody").getText()).isEqualTo("dive 32 8.0 3.00 100.0");
        assertThat(findElement("svg .hosts path").getRect().y)
                .isLessThan(findElement("svg .bound path").getRect().y);
        assertThat(findElement("#proof").getText()).contains("raised that bound to 3");
    }

    @Test
    void markupInNamesStaysText() throws IOException {
        String markup = "</td><img src=x>&amp;{{gap}}'é";
        openReport(
                createPlan(
                        "name,cpu,current_host\n" + markup + ",6,h1\nb,6,h2\nc,1," + markup + "\nd,1,h4\n", 3, 1, 1, 3),
                new RootBound(2, Argument.PRICES, List.of(1L, 1L, 0L, 0L), 0),
                2);
        findElement("#hosts tbody tr:nth-child(3) summary").click();

        assertThat(browser.findElements(By.tagName("img"))).isEmpty();
        assertThat(findElement("#hosts").getText()).contains(markup + ", d");
        assertThat(findElement("#prices").getText()).contains(markup);
        assertThat(findElement("#migrations").getText())
                .contains(
                        "power off: 1. " + markup,
                        "1 of the 1 required. h1",
                        markup + " h1 h4",
                        "moves at least 2",
                        "3 1 1 0 --max-moves 1");
        assertThat(findElement("#hosts tbody tr").getText()).isEqualTo("h1 60.0 1 0.0\n0");
    }

    @Test
    void tenThousandVmsGiveAShortSelfContainedPage() throws IOException {
        String rows = IntStream.range(0, 10_000)
                .mapToObj(index -> "vm-" + index + ",2.5\n")
                .collect(Collectors.joining());
        openReport(
                createPlan(
                        "name,cpu\n" + rows,
                        IntStream.range(0, 10_000).map(index -> index / 4).toArray()),
                new RootBound(2500, Argument.VOLUME, List.of(), 0),
                2500);
        findElement("#hosts tbody tr:last-child summary").click();

        assertThat(findElement("#hosts tbody tr:last-child").getText()).contains("2499 100.0", "vm-9999");
        assertThat(findElement("#proof").getText()).contains("cpu binding");
        assertThat(findElement("body").getRect().height).isLessThan(3000);
        assertThat(browser.findElements(By.cssSelector("[src], [href], script")))
                .isEmpty();
    }
}
