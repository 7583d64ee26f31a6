package com.rakestone.cli;

import com.rakestone.config.Durability;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.Layout;
import com.rakestone.config.OuchSwitches;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.supervisor.VenueProtocolOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that creates a local cluster. */
public abstract class CommonClusterOptions {
    @Option(names = "--layout", paramLabel = "LAYOUT", description = "shared (default), per-venue or per-account.")
    protected Layout layout = Layout.SHARED;

    @Option(names = "--groups", paramLabel = "N", description = "The groups of the per-account layout (default: 2).")
    protected int groupCount;

    @Option(names = "--replicas", paramLabel = "N", description = "The voters of each group: 3 (default) or 5.")
    protected int voterCount = GroupConfiguration.DEFAULT_VOTER_COUNT;

    @Option(
            names = "--learners",
            paramLabel = "N",
            description = "The members of each group that do not vote: 0 (default) to 3.")
    protected int learnerCount;

    @Option(names = "--durability", paramLabel = "MODE", description = "disk (default) or memory.")
    protected Durability durability = Durability.DISK;

    @Option(names = "--tls", description = "TLS on every link, although the addresses are loopback.")
    protected boolean usesTls;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A configuration key, such as gateway.spin=off.")
    protected List<String> settings = new ArrayList<>();

    @Option(names = "--set-venue", paramLabel = "KEY=VALUE", description = "A simulator switch of every venue.")
    protected List<String> venueSettings = new ArrayList<>();

    @Option(
            names = "--venue-protocol",
            paramLabel = "PROTOCOL",
            description = "Of every venue: simulated, fix or ouch (default: fix for demo, otherwise simulated).")
    protected VenueProtocolName venueProtocol = VenueProtocolName.SIMULATED;

    @Option(
            names = "--fix-acceptor",
            paramLabel = "NAME",
            description =
                    "quickfixj, or lean: the project's fast acceptor (default: lean for demo, otherwise quickfixj).")
    protected @Nullable FixAcceptorName fixAcceptor;

    @Option(
            names = "--set-fix",
            paramLabel = "KEY=VALUE",
            description = "A key in every venue's fix table, such as possible_duplicates=gap-fill.")
    protected List<String> fixSettings = new ArrayList<>();

    @Option(
            names = "--fix-sessions",
            paramLabel = "N",
            description = "The FIX sessions of each group at each venue (default: 1, or as many as the rate needs).")
    protected int fixSessionCount;

    @Option(
            names = "--fix-spares",
            description =
                    "Add a standby to each pool of FIX sessions, which takes new orders while the others' logons are blocked.")
    protected boolean hasFixSpares;

    @Option(
            names = "--set-ouch",
            paramLabel = "KEY=VALUE",
            description = "A key in every venue's ouch table, such as capacity=agency.")
    protected List<String> ouchSettings = new ArrayList<>();

    @Option(
            names = "--second-login",
            paramLabel = "MODE",
            description = "What an OUCH venue does at an account's second login: mirror (default), evict or refuse.")
    protected OuchSwitches.@Nullable SecondLogin secondLogin;

    protected VenueProtocolOptions createVenueProtocolOptions() {
        return new VenueProtocolOptions(venueProtocol, fixSettings, ouchSettings, fixSessionCount, hasFixSpares)
                .withDefaults(addTlsSetting(List.of()));
    }

    /** Returns the assignments to every venue's switches. */
    protected List<String> listVenueOverrides() {
        if (fixAcceptor != null && venueProtocol != VenueProtocolName.FIX) {
            throw new InvalidInputException("--fix-acceptor needs --venue-protocol fix");
        }
        if (secondLogin != null && venueProtocol != VenueProtocolName.OUCH) {
            throw new InvalidInputException("--second-login needs --venue-protocol ouch");
        }
        return Stream.of(
                        Stream.ofNullable(fixAcceptor).map(FixAcceptorName::formatSwitch),
                        Stream.ofNullable(secondLogin)
                                .map(mode -> "ouch.second_login=" + mode.name().toLowerCase(Locale.ROOT)),
                        venueSettings.stream())
                .flatMap(assignments -> assignments)
                .toList();
    }

    /** Returns the assignments to cluster.toml. */
    protected List<String> listOverrides() {
        return addTlsSetting(settings);
    }

    private List<String> addTlsSetting(List<String> assignments) {
        return usesTls
                ? Stream.concat(Stream.of("tls=on"), assignments.stream()).toList()
                : assignments;
    }
}
