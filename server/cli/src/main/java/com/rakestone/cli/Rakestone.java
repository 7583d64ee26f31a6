package com.rakestone.cli;

import com.rakestone.cli.admin.ClearBreaksCommand;
import com.rakestone.cli.admin.DayCommand;
import com.rakestone.cli.admin.ExecutionsCommand;
import com.rakestone.cli.admin.ExposureCommand;
import com.rakestone.cli.admin.HaltCommand;
import com.rakestone.cli.admin.KillCommand;
import com.rakestone.cli.admin.LimitsCommand;
import com.rakestone.cli.admin.OrdersCommand;
import com.rakestone.cli.admin.PositionsCommand;
import com.rakestone.cli.admin.ResumeCommand;
import com.rakestone.cli.admin.SessionCommand;
import com.rakestone.cli.admin.StatusCommand;
import com.rakestone.cli.admin.SymbolsCommand;
import com.rakestone.cli.bench.BenchCommand;
import com.rakestone.cli.bench.DemoCommand;
import com.rakestone.cli.bench.ExportLedgerCommand;
import com.rakestone.cli.bench.LoadCommand;
import com.rakestone.cli.bench.VerifyCommand;
import com.rakestone.cli.configuration.ConfigCommand;
import com.rakestone.cli.configuration.KeysCommand;
import com.rakestone.cli.configuration.MoveReplicaCommand;
import com.rakestone.cli.configuration.PreflightCommand;
import com.rakestone.cli.inspect.AuditCommand;
import com.rakestone.cli.inspect.FixLogCommand;
import com.rakestone.cli.inspect.JournalCommand;
import com.rakestone.cli.inspect.ReconcileCommand;
import com.rakestone.cli.inspect.SnapshotCommand;
import com.rakestone.cli.node.ClusterCommand;
import com.rakestone.cli.node.FormatCommand;
import com.rakestone.cli.node.GatewayCommand;
import com.rakestone.cli.node.PromoteCommand;
import com.rakestone.cli.node.RestoreCommand;
import com.rakestone.cli.node.VenueCommand;
import com.rakestone.cli.replica.AcceptJournalCommand;
import com.rakestone.cli.replica.ActivateVersionCommand;
import com.rakestone.cli.replica.BackupCommand;
import com.rakestone.cli.replica.ChangeVotersCommand;
import com.rakestone.cli.replica.ConfirmRestoreCommand;
import com.rakestone.cli.replica.ForceJoinCommand;
import com.rakestone.cli.replica.PrepareRebootCommand;
import com.rakestone.cli.replica.TransferPrimaryCommand;
import com.rakestone.cli.simulation.SimulateCommand;
import com.rakestone.cli.strategy.DropCopyCommand;
import com.rakestone.cli.strategy.EventsCommand;
import com.rakestone.cli.strategy.OrderCommand;
import com.rakestone.transport.AddressCachePolicy;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;

/** The entry point of every process except a gateway, which has {@link GatewayMain}. */
public final class Rakestone {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            FormatCommand.class,
            GatewayCommand.class,
            VenueCommand.class,
            StatusCommand.class,
            PreflightCommand.class,
            OrderCommand.class,
            OrdersCommand.class,
            EventsCommand.class,
            DropCopyCommand.class,
            KillCommand.class,
            HaltCommand.class,
            ResumeCommand.class,
            LimitsCommand.class,
            SymbolsCommand.class,
            PositionsCommand.class,
            ExecutionsCommand.class,
            ExposureCommand.class,
            DayCommand.class,
            ClearBreaksCommand.class,
            SessionCommand.class,
            ConfigCommand.class,
            KeysCommand.class,
            ActivateVersionCommand.class,
            TransferPrimaryCommand.class,
            ChangeVotersCommand.class,
            PrepareRebootCommand.class,
            MoveReplicaCommand.class,
            ForceJoinCommand.class,
            AcceptJournalCommand.class,
            ConfirmRestoreCommand.class,
            ReconcileCommand.class,
            AuditCommand.class,
            JournalCommand.class,
            FixLogCommand.class,
            SnapshotCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            PromoteCommand.class,
            LoadCommand.class,
            BenchCommand.class,
            VerifyCommand.class,
            ExportLedgerCommand.class,
            SimulateCommand.class);

    private Rakestone() {}

    public static void main(String[] arguments) {
        AddressCachePolicy.shortenCacheTtl();
        System.exit(RootCommand.execute(selectSubcommands(arguments), arguments));
    }

    /** Runs one command and returns its exit code. */
    public static int execute(String[] arguments, PrintWriter output, PrintWriter errors) {
        return RootCommand.execute(selectSubcommands(arguments), arguments, output, errors);
    }

    /** Returns only the named subcommand if there is one, because building all of their models slows every start. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        return named.isEmpty() ? SUBCOMMANDS : named;
    }
}
