package com.rakestone.admin;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.tls.TlsClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A blocking client for the admin ports of a cluster. One thread uses it at a time. */
public final class AdminClient implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 2;

    private final ClusterConfiguration configuration;
    private final TransportContext context;
    private final Principal principal;
    private final boolean usesTls;
    private final Supplier<Optional<ClusterSecret>> secretSource;
    private long retriedCommandId;
    private final Map<Integer, List<AdminLink>> linksByGroupId = new LinkedHashMap<>();

    /** Creates a client that owns the poller of {@code context}. It connects when a request is made. */
    public AdminClient(ClusterConfiguration configuration, Credential credential, TransportContext context) {
        this(configuration, credential, context, Optional::empty);
    }

    /** {@code secretSource} is used only to repeat a request that gets {@link AdminReply#SECRET_REQUIRED}. */
    public AdminClient(
            ClusterConfiguration configuration,
            Credential credential,
            TransportContext context,
            Supplier<Optional<ClusterSecret>> secretSource) {
        principal = credential.getPrincipal();
        this.secretSource = secretSource;
        this.configuration = configuration;
        this.context = context;
        usesTls = configuration.listReplicaAddresses(ReplicaConfiguration::adminAddress).stream()
                .anyMatch(configuration::usesTls);
        // Building the codecs takes hundreds of milliseconds in a new JVM, which must not count against a timeout.
        AdminJson.MAPPER.writeValueAsBytes(new AdminRequest.GetStatus());
        AdminJson.MAPPER.readerFor(AdminReply.class);
        for (GroupConfiguration group : configuration.groups()) {
            linksByGroupId.put(
                    group.id(),
                    group.listMembers().stream()
                            .map(replica -> new AdminLink(context, replica.adminAddress(), credential))
                            .toList());
        }
    }

    /** Creates a client that uses TCP and the configured key of {@code role}. */
    public static AdminClient open(ClusterConfiguration configuration, AdminRole role) {
        return new AdminClient(
                configuration, new KeyDirectory(configuration).loadAdminKey(role), createTransport(configuration));
    }

    /** Returns a context on real sockets, with the TLS of the admin ports. */
    public static TransportContext createTransport(ClusterConfiguration configuration) {
        return configuration.createTransport(configuration.listReplicaAddresses(ReplicaConfiguration::adminAddress));
    }

    /** Asks every replica at once. It waits for {@code timeout} only if a replica neither answers nor refuses. */
    public ClusterStatus getStatus(Duration timeout) {
        Map<Integer, List<Call>> callsByGroupId = callEveryReplica(new AdminRequest.GetStatus(), timeout);
        List<GroupStatus> groups = new ArrayList<>();
        callsByGroupId.forEach((groupId, calls) -> groups.add(GroupStatus.evaluate(
                groupId,
                configuration.getGroup(groupId).replicas().size(),
                IntStream.range(0, calls.size())
                        .mapToObj(replicaId ->
                                toStatus(replicaId, calls.get(replicaId).getReply()))
                        .toList())));
        return ClusterStatus.evaluate(configuration, groups).withConfigurationProblems(configuration);
    }

    /** Returns one replica's status, whose role is UNREACHABLE if it does not answer. */
    public ReplicaStatus getReplicaStatus(int groupId, int replicaId, Duration timeout) {
        return toStatus(replicaId, callReplica(groupId, replicaId, new AdminRequest.GetStatus(), timeout));
    }

    /** Sends {@code request} once to one replica, whatever its role. */
    public GroupResult sendToReplica(int groupId, int replicaId, AdminRequest request, Duration timeout) {
        return completeRequest(groupId, replicaId, request, callReplica(groupId, replicaId, request, timeout), timeout);
    }

    /** Sends {@code request} once to every replica, concurrently. Returns each group's results by replica ID. */
    public Map<Integer, List<GroupResult>> sendToEveryReplica(AdminRequest request, Duration timeout) {
        Map<Integer, List<GroupResult>> results = new LinkedHashMap<>();
        callEveryReplica(request, timeout)
                .forEach((groupId, calls) -> results.put(
                        groupId,
                        IntStream.range(0, calls.size())
                                .mapToObj(replicaId -> completeRequest(
                                        groupId,
                                        replicaId,
                                        request,
                                        calls.get(replicaId).getReply(),
                                        timeout))
                                .toList()));
        return results;
    }

    private GroupResult completeRequest(
            int groupId, int replicaId, AdminRequest request, AdminReply reply, Duration timeout) {
        Optional<ClusterSecret> secret =
                reply.equals(AdminReply.SECRET_REQUIRED) ? secretSource.get() : Optional.empty();
        if (secret.isEmpty()) {
            return GroupResult.fromReply(groupId, reply);
        }
        Credential credential = secret.get()
                .deriveCredential(new Principal(principal.role(), principal.id(), Principal.SECRET_HOLDER_GENERATION));
        try (AdminLink link = new AdminLink(
                context, configuration.getGroup(groupId).getReplica(replicaId).adminAddress(), credential)) {
            Call call = new ReplicaCall(link, request);
            awaitCalls(List.of(call), timeout);
            return GroupResult.fromReply(groupId, call.getReply());
        }
    }

    private Map<Integer, List<Call>> callEveryReplica(AdminRequest request, Duration timeout) {
        Map<Integer, List<Call>> callsByGroupId = new LinkedHashMap<>();
        linksByGroupId.forEach((groupId, links) -> callsByGroupId.put(
                groupId,
                links.stream().<Call>map(link -> new ReplicaCall(link, request)).toList()));
        awaitCalls(callsByGroupId.values().stream().flatMap(List::stream).toList(), timeout);
        return callsByGroupId;
    }

    /** Executes a command in one group, with a new command ID and no author. */
    public GroupResult execute(int groupId, Command command, Duration timeout) {
        return sendToPrimaries(Map.of(groupId, new AdminRequest.Execute(createOrigin(), command)), timeout)
                .get(0);
    }

    /** Returns when {@code targetReplicaId} is the group's primary. */
    public GroupResult transferPrimary(int groupId, int targetReplicaId, Duration timeout) {
        return sendToPrimaries(
                        Map.of(groupId, new AdminRequest.TransferPrimary(createOrigin(), targetReplicaId)), timeout)
                .get(0);
    }

    /** Returns when the group has {@code voterCount} voters. */
    public GroupResult changeVoters(int groupId, int voterCount, Duration timeout) {
        return sendToPrimaries(Map.of(groupId, new AdminRequest.ChangeVoters(createOrigin(), voterCount)), timeout)
                .get(0);
    }

    /**
     * Sends each request to its group's primary, concurrently, and retries across failovers until {@code timeout}. Each
     * further page of an answer is a request with its own timeout.
     */
    public List<GroupResult> sendToPrimaries(Map<Integer, AdminRequest> requestsByGroupId, Duration timeout) {
        Map<Integer, AdminRequest> acceptedRequests = new TreeMap<>(requestsByGroupId);
        List<GroupResult> failures = checkRetries(requestsByGroupId, timeout);
        failures.forEach(failure -> acceptedRequests.remove(failure.groupId()));
        return Stream.concat(failures.stream(), callPrimaries(acceptedRequests, timeout).stream())
                .sorted(Comparator.comparingInt(GroupResult::groupId))
                .toList();
    }

    /** Makes a group that has forgotten some command IDs refuse {@code commandId}, unless it still has that one. */
    public void markAsRetry(long commandId) {
        retriedCommandId = commandId;
    }

    /** Returns a result for each group that must not get its request. A release without the query refuses that. */
    private List<GroupResult> checkRetries(Map<Integer, AdminRequest> requestsByGroupId, Duration timeout) {
        Map<Integer, AdminRequest> queries = new TreeMap<>();
        requestsByGroupId.forEach((groupId, request) -> {
            if (isCheckedRetry(request)) {
                queries.put(
                        groupId,
                        new AdminRequest.Execute(createOrigin(), new Command.QueryBookedTransfer(retriedCommandId)));
            }
        });
        List<GroupResult> failures = new ArrayList<>();
        for (GroupResult result : callPrimaries(queries, timeout)) {
            if (result.outcome() == Outcome.UNKNOWN) {
                failures.add(result);
            } else if (result.data() instanceof ResultData.BookedTransfer id
                    && !id.isBooked()
                    && id.hasForgottenIds()) {
                failures.add(
                        GroupResult.ofMessage(
                                result.groupId(),
                                Outcome.REFUSED,
                                "commandId " + retriedCommandId
                                        + " is not among the group's latest changes, and it has forgotten"
                                        + " older ones; nothing was changed. If the change is still needed, omit --command-id"));
            }
        }
        return failures;
    }

    /** A halt or a kill must not wait for another group's answer, and is safe to repeat. */
    private boolean isCheckedRetry(AdminRequest request) {
        return request instanceof AdminRequest.ChangeVoters change
                ? change.origin().commandId() == retriedCommandId
                : request instanceof AdminRequest.Execute execute
                        && execute.origin().commandId() == retriedCommandId
                        && execute.getRequiredRole() != AdminRole.VIEW
                        && !(execute.command() instanceof Command.Halt || execute.command() instanceof Command.Kill);
    }

    private List<GroupResult> callPrimaries(Map<Integer, AdminRequest> requestsByGroupId, Duration timeout) {
        if (requestsByGroupId.isEmpty()) {
            return List.of();
        }
        Map<Integer, PrimaryCall> calls = new TreeMap<>();
        requestsByGroupId.forEach((groupId, request) -> calls.put(
                groupId,
                new PrimaryCall(getLinks(groupId), request, context.clock().nanoTime())));
        awaitCalls(List.copyOf(calls.values()), timeout);
        return calls.entrySet().stream()
                .map(call -> fetchRemainingPages(
                        call.getKey(),
                        call.getValue(),
                        Objects.requireNonNull(requestsByGroupId.get(call.getKey())),
                        timeout))
                .toList();
    }

    private GroupResult fetchRemainingPages(
            int groupId, PrimaryCall firstCall, AdminRequest request, Duration timeout) {
        List<ResultData> pages = new ArrayList<>();
        PrimaryCall call = firstCall;
        GroupResult result = GroupResult.fromReply(groupId, call.getReply());
        while (result.data() instanceof ResultData.Page page && request instanceof AdminRequest.Execute query) {
            pages.add(page.rows());
            Command nextPage = new Command.QueryPage(query.command(), page.nextCursor());
            call = new PrimaryCall(
                    call,
                    new AdminRequest.Execute(createOrigin(), nextPage),
                    context.clock().nanoTime());
            awaitCalls(List.of(call), timeout);
            result = GroupResult.fromReply(groupId, call.getReply());
        }
        if (pages.isEmpty() || result.outcome() != Outcome.DONE) {
            return result;
        }
        pages.add(result.data());
        return new GroupResult(
                groupId, Outcome.DONE, "", result.journalIndex(), 0, false, ResultPages.joinPages(pages));
    }

    @Override
    public void close() {
        streamLinks().forEach(AdminLink::close);
        context.poller().close();
    }

    private AdminReply callReplica(int groupId, int replicaId, AdminRequest request, Duration timeout) {
        Call call = new ReplicaCall(getLinks(groupId).get(replicaId), request);
        awaitCalls(List.of(call), timeout);
        return call.getReply();
    }

    private void awaitCalls(Collection<Call> calls, Duration timeout) {
        CallTimeout callTimeout = new CallTimeout(context.clock().nanoTime(), timeout);
        List<Call> pendingCalls = new ArrayList<>(calls);
        context.poller().poll();
        while (true) {
            long nowNs = context.clock().nanoTime();
            pendingCalls.removeIf(call -> call.poll(nowNs));
            if (pendingCalls.isEmpty() || callTimeout.pollExpiry(nowNs, usesTls && TlsClient.isComputingHandshake())) {
                break;
            }
            // An idle connection that the replica closed stays readable until it is polled.
            streamLinks().filter(link -> !link.isAwaitingReply()).forEach(link -> link.poll(nowNs));
            context.poller().await(POLL_INTERVAL_MS);
        }
        streamLinks().forEach(AdminLink::abandonRequest);
    }

    private CommandOrigin createOrigin() {
        return CommandOrigin.generate(context.random(), "", "");
    }

    private static ReplicaStatus toStatus(int replicaId, AdminReply reply) {
        return reply.status().orElseGet(() -> ReplicaStatus.ofUnreachable(replicaId, reply.message()));
    }

    private List<AdminLink> getLinks(int groupId) {
        return Objects.requireNonNull(
                linksByGroupId.get(configuration.getGroup(groupId).id()));
    }

    private Stream<AdminLink> streamLinks() {
        return linksByGroupId.values().stream().flatMap(List::stream);
    }
}
