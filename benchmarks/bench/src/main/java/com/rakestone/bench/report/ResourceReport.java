package com.rakestone.bench.report;

import java.util.List;
import java.util.Map;

/**
 * The keys of report.json that describe resource use while the load ran.
 *
 * @param gatewayPeakRssMib of the gateway with the most
 * @param gatewayCpuCores of the busiest gateway
 * @param cpuCores summed over the processes of each kind
 * @param bytesWrittenPerRequest to block devices, summed over the processes of each kind
 * @param gatewayAnonymousMib for each gateway, at the end of each second
 * @param hostStealMs for each second, how long the virtual CPUs together waited for the hypervisor
 */
record ResourceReport(
        long gatewayPeakRssMib,
        double gatewayCpuCores,
        Map<String, Double> cpuCores,
        Map<String, Double> bytesWrittenPerRequest,
        Map<String, List<Long>> gatewayAnonymousMib,
        List<Long> hostStealMs,
        List<GatewayReport> gateways) {}
