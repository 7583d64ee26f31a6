package com.rakestone.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.GroupCommands;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Topology;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileAddressesTest {
    @Test
    void onlyTheFileAddressOfSessionWithoutJournaledOneIsOmitted(@TempDir Path directory) {
        ClusterConfiguration file = new AdminFixture(directory).configuration;
        List<Topology.Session> configured = buildTopology(file).sessions();
        List<Topology.Session> released =
                configured.stream().map(Topology.Session::withoutAddress).toList();
        Topology edited = buildTopology(file.mapAddresses(address -> Address.ofLoopback(address.port() + 100)));

        assertThat(listSubmittedSessions(new FileAddresses(configured, released), buildTopology(file)))
                .isEqualTo(released);
        assertThat(listSubmittedSessions(new FileAddresses(configured, released), edited))
                .isEqualTo(edited.sessions());
        assertThat(listSubmittedSessions(new FileAddresses(configured, edited.sessions()), buildTopology(file)))
                .isEqualTo(configured);
    }

    private static Topology buildTopology(ClusterConfiguration configuration) {
        return new GroupCommands(configuration, 1).buildTopology();
    }

    private static List<Topology.Session> listSubmittedSessions(FileAddresses addresses, Topology topology) {
        return ((Command.ApplyTopology) addresses.omitUnchangedAddresses(new Command.ApplyTopology(topology)))
                .topology()
                .sessions();
    }
}
