package com.rakestone.config;

import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.protocol.Names;
import com.rakestone.transport.tls.TlsMode;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rules that relate several tables of a configuration. Each check throws {@link InvalidSettingException}. */
final class ConfigurationRules {
    private ConfigurationRules() {}

    static void checkNodes(List<GroupConfiguration> groups, List<VenueConfiguration> venues) {
        require(!groups.isEmpty(), "groups", "at least one group is required");
        requireUnique(groups, "groups[%d].id", GroupConfiguration::id);
        requireUnique(venues, "venues[%d].id", VenueConfiguration::id);
        requireUnique(venues, "venues[%d].name", VenueConfiguration::name);
        Set<String> resources = new HashSet<>();
        for (int index = 0; index < groups.size(); index++) {
            for (int replicaId = 0; replicaId < groups.get(index).countMembers(); replicaId++) {
                ReplicaConfiguration replica = groups.get(index).getReplica(replicaId);
                reserveResources(
                        resources,
                        "groups[" + index + "]." + groups.get(index).formatKeyPath(replicaId),
                        replica.listBoundAddresses(),
                        Optional.of(replica.dataDirectory()));
            }
        }
        for (int index = 0; index < groups.size(); index++) {
            reserveResources(
                    resources,
                    "groups[" + index + "].fenced_addresses",
                    groups.get(index).fencedAddresses(),
                    Optional.empty());
        }
        for (int index = 0; index < venues.size(); index++) {
            VenueConfiguration venue = venues.get(index);
            requireNames("venues[" + index + "].name", List.of(venue.name()));
            reserveResources(
                    resources,
                    "venues[" + index + "]",
                    Stream.concat(Stream.of(venue.address()), venue.cancelAddress().stream())
                            .toList(),
                    venue.dataDirectory());
        }
    }

    /** The JDK verifies no certificate for a host name with an underscore. */
    static void checkTlsHosts(List<GroupConfiguration> groups, List<VenueConfiguration> venues, TlsMode tls) {
        for (int index = 0; index < groups.size(); index++) {
            for (int replicaId = 0; replicaId < groups.get(index).countMembers(); replicaId++) {
                checkTlsHosts(
                        "groups[" + index + "]." + groups.get(index).formatKeyPath(replicaId),
                        groups.get(index).getReplica(replicaId).listBoundAddresses(),
                        tls);
            }
        }
        for (int index = 0; index < venues.size(); index++) {
            VenueConfiguration venue = venues.get(index);
            checkTlsHosts(
                    "venues[" + index + "]",
                    NodeTls.Node.ofVenue(venue).addresses(),
                    venue.findLinkSettings().map(VenueLinkSettings::tls).orElse(tls));
        }
    }

    private static void checkTlsHosts(String keyPath, List<Address> addresses, TlsMode tls) {
        for (Address address : addresses) {
            require(
                    !address.host().contains("_")
                            || address.host().startsWith("[")
                            || !tls.isEnabledFor(address.host()),
                    keyPath,
                    "TLS cannot verify the host name '" + address.host()
                            + "', which has an underscore; use another name or an IP address");
        }
    }

    static void checkSessions(
            List<SessionConfiguration> sessions, List<GroupConfiguration> groups, List<VenueConfiguration> venues) {
        requireUnique(sessions, "sessions[%d].id", SessionConfiguration::id);
        for (int index = 0; index < sessions.size(); index++) {
            SessionConfiguration session = sessions.get(index);
            String keyPath = "sessions[" + index + "]";
            require(
                    venues.stream().anyMatch(venue -> venue.name().equals(session.venue())),
                    keyPath + ".venue",
                    "no venue has the name '" + session.venue() + "'");
            require(
                    groups.stream().anyMatch(group -> group.id() == session.group()),
                    keyPath + ".group",
                    "no group has the ID " + session.group());
            requireNames(keyPath + ".accounts", session.accounts());
        }
        for (int index = 0; index < groups.size(); index++) {
            int groupId = groups.get(index).id();
            require(
                    sessions.stream().anyMatch(session -> session.group() == groupId),
                    "groups[" + index + "]",
                    "group " + groupId + " serves no session");
        }
    }

    /** A venue permits one logon for each pair of CompIDs, and keeps one pair of sequence numbers for it. */
    static void checkFixSessions(List<SessionConfiguration> sessions, List<VenueConfiguration> venues) {
        Map<String, FixVenueSettings> fixVenues = venues.stream()
                .filter(VenueConfiguration::isFix)
                .collect(Collectors.toMap(
                        VenueConfiguration::name, VenueConfiguration::getFix, (first, second) -> first));
        Set<List<String>> identities = new HashSet<>();
        for (int index = 0; index < sessions.size(); index++) {
            SessionConfiguration session = sessions.get(index);
            String keyPath = "sessions[" + index + "].fix";
            FixVenueSettings venue = fixVenues.get(session.venue());
            if (venue != null) {
                InvalidSettingException.requirePresent(keyPath, session.fix());
                String senderCompId = session.getFix().senderCompId();
                require(
                        identities.add(List.of(session.venue(), senderCompId)),
                        keyPath + ".sender_comp_id",
                        senderCompId + " is used twice at venue " + session.venue());
                require(
                        venue.logonSignature().isPresent()
                                == session.getFix().signingKeyFile().isPresent(),
                        keyPath + ".signing_key_file",
                        "must be set if, and only if, venue " + session.venue() + " has a logon_signature");
                checkSpare(session, keyPath + ".spare_for", sessions);
                require(
                        !venue.massCancelScopes().contains(FixVenueSettings.MassCancelScope.FIRM)
                                || sessions.stream()
                                        .noneMatch(other -> other.venue().equals(session.venue())
                                                && other.group() != session.group()),
                        "sessions[" + index + "].group",
                        "venue " + session.venue()
                                + " has the mass cancel scope \"firm\", so its sessions must be in one group");
                require(
                        !session.isDropCopy()
                                || (session.accounts().isEmpty() && !session.isStandby() && !session.draining()),
                        keyPath + ".drop_copy",
                        "a drop copy takes no order, so it cannot have accounts, standby, draining or spare_for");
            } else {
                require(
                        session.fix().isEmpty(),
                        keyPath,
                        "venue " + session.venue() + " does not have protocol = \"fix\"");
                require(
                        !session.standby() || session.ouch().isPresent(),
                        "sessions[" + index + "].standby",
                        "needs a venue with protocol = \"fix\" or \"ouch\"");
            }
        }
    }

    /** Two sessions with one username would share an account's UserRefNums, and discard each other's orders. */
    static void checkOuchSessions(List<SessionConfiguration> sessions, List<VenueConfiguration> venues) {
        Set<String> ouchVenues = venues.stream()
                .filter(VenueConfiguration::isOuch)
                .map(VenueConfiguration::name)
                .collect(Collectors.toSet());
        Set<List<String>> identities = new HashSet<>();
        for (int index = 0; index < sessions.size(); index++) {
            SessionConfiguration session = sessions.get(index);
            String keyPath = "sessions[" + index + "].ouch";
            if (ouchVenues.contains(session.venue())) {
                InvalidSettingException.requirePresent(keyPath, session.ouch());
                String username = session.getOuch().username();
                require(
                        identities.add(List.of(session.venue(), username.toUpperCase(Locale.ROOT))),
                        keyPath + ".username",
                        username + " is used twice at venue " + session.venue() + ", which ignores the letter case");
            } else {
                require(
                        session.ouch().isEmpty(),
                        keyPath,
                        "venue " + session.venue() + " does not have protocol = \"ouch\"");
            }
        }
    }

    static void checkWatchdog(GatewaySettings gateway, Durability durability) {
        require(
                gateway.watchdogTimeoutMs() == 0 || durability == Durability.DISK,
                "gateway.watchdog_timeout_ms",
                gateway.watchdogTimeoutMs() + " needs durability = \"disk\", because a kill loses unsynced entries");
    }

    private static void checkSpare(SessionConfiguration spare, String keyPath, List<SessionConfiguration> sessions) {
        if (spare.getMainSessionId().isEmpty()) {
            return;
        }
        int mainId = spare.getMainSessionId().orElseThrow();
        require(
                sessions.stream()
                        .anyMatch(main -> main.id() == mainId
                                && main.getMainSessionId().isEmpty()
                                && !main.isDropCopy()
                                && main.group() == spare.group()
                                && main.venue().equals(spare.venue())),
                keyPath,
                mainId + " is not the ID of a session of group " + spare.group() + " at venue " + spare.venue()
                        + " that is not a spare itself");
        require(
                spare.accounts().isEmpty(),
                keyPath,
                "a spare takes the accounts of session " + mainId + ", and must list none");
    }

    static void checkAdminKeys(List<AdminKeyConfiguration> adminKeys) {
        require(!adminKeys.isEmpty(), "admin_keys", "at least one admin key is required");
        requireUnique(adminKeys, "admin_keys[%d].id", AdminKeyConfiguration::id);
        requireUnique(adminKeys, "admin_keys[%d].name", AdminKeyConfiguration::name);
    }

    static void checkStrategies(List<StrategyConfiguration> strategies, Routes routes) {
        requireUnique(strategies, "strategies[%d].id", StrategyConfiguration::id);
        for (int index = 0; index < strategies.size(); index++) {
            String keyPath = "strategies[" + index + "].accounts";
            requireNames(keyPath, strategies.get(index).accounts());
            requireOneGroupPerVenue(keyPath, strategies.get(index), routes);
        }
    }

    static void checkFixClients(
            List<StrategyConfiguration> strategies, List<GroupConfiguration> groups, Routes routes) {
        Set<String> compIds = new HashSet<>();
        for (int index = 0; index < strategies.size(); index++) {
            StrategyConfiguration strategy = strategies.get(index);
            if (strategy.fix().isEmpty()) {
                continue;
            }
            String keyPath = "strategies[" + index + "].fix";
            FixClientSettings settings = strategy.fix().orElseThrow();
            List<SessionConfiguration> sessions = strategy.accounts().stream()
                    .flatMap(account -> routes.getSessions(account).stream())
                    .toList();
            require(
                    compIds.add(settings.clientCompId()),
                    keyPath + ".client_comp_id",
                    settings.clientCompId() + " is used twice");
            settings.defaultVenue()
                    .ifPresent(venue -> require(
                            sessions.stream()
                                    .anyMatch(session -> session.venue().equals(venue)),
                            keyPath + ".default_venue",
                            "no account of strategy " + strategy.id() + " reaches a venue with the name '" + venue
                                    + "'"));
            require(
                    groups.stream()
                            .filter(group -> sessions.stream().anyMatch(session -> session.group() == group.id()))
                            .flatMap(group -> group.listMembers().stream())
                            .anyMatch(replica -> replica.fixAddress().isPresent()),
                    keyPath,
                    "no replica of a group of strategy " + strategy.id() + " has a fix_address");
        }
    }

    /** Groups deduplicate independently, so two groups could send one client order ID to the same venue twice. */
    private static void requireOneGroupPerVenue(String keyPath, StrategyConfiguration strategy, Routes routes) {
        Map<String, Integer> groupIdsByVenue = new HashMap<>();
        for (String account : strategy.accounts()) {
            List<SessionConfiguration> sessions = routes.getSessions(account);
            require(!sessions.isEmpty(), keyPath, "no session routes account '" + account + "'");
            for (SessionConfiguration session : sessions) {
                int groupId = groupIdsByVenue.computeIfAbsent(session.venue(), venue -> session.group());
                if (groupId != session.group()) {
                    throw new InvalidSettingException(
                            keyPath,
                            "strategy %d reaches venue %s through groups %d and %d; it must use one group per venue"
                                    .formatted(strategy.id(), session.venue(), groupId, session.group()));
                }
            }
        }
    }

    private static void reserveResources(
            Set<String> resources, String keyPath, List<Address> addresses, Optional<Path> dataDirectory) {
        Stream.concat(
                        addresses.stream().map(address -> "address " + address),
                        dataDirectory.stream()
                                .map(directory -> "data_directory " + directory + " on "
                                        + addresses.get(0).host()))
                .forEach(resource -> require(resources.add(resource), keyPath, resource + " is used twice"));
    }

    private static <T> void requireUnique(List<T> tables, String keyPathFormat, Function<T, Object> getValue) {
        Set<Object> values = new HashSet<>();
        for (T table : tables) {
            Object value = getValue.apply(table);
            if (!values.add(value)) {
                throw new InvalidSettingException(keyPathFormat.formatted(values.size()), value + " is used twice");
            }
        }
    }

    private static void requireNames(String keyPath, List<String> names) {
        InvalidSettingException.checkKey(keyPath, () -> names.forEach(name -> Names.requireValid("name", name)));
    }

    private static void require(boolean condition, String keyPath, String problem) {
        if (!condition) {
            throw new InvalidSettingException(keyPath, problem);
        }
    }
}
