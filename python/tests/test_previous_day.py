"""A new instance without a resume point sends the previous day's order again."""

from datetime import UTC, datetime, timedelta

from cluster_fixture import ClusterTestCase
from local_cluster import run_command
from rakestone import ClientOptions, EventType, Reason
from support import submit_buy, wait_for_event


class PreviousDayTest(ClusterTestCase):
    def test_only_a_chosen_id_with_the_check_is_refused(self) -> None:
        for strategy_id in (1, 2, 3):
            client = self.connect_client(strategy_id)
            submit_buy(client, 1)
            wait_for_event(client, EventType.ACCEPTED)
            client.close()
        run_command("day", "close", "--config", self.cluster.configuration_path)
        next_day = datetime.now(UTC).date() + timedelta(days=1)
        run_command("day", "open", "--config", self.cluster.configuration_path, f"--date={next_day}", "--confirm-date")

        client = self.connect_client(1)
        submit_buy(client, 1)
        self.assertIs(wait_for_event(client, EventType.ID_CONFLICT).reason, Reason.PREVIOUS_DAY)
        client = self.connect_client(2)
        self.assertEqual(submit_buy(client), 1)
        wait_for_event(client, EventType.ACKED)
        client = self.connect_client(3, ClientOptions(check_previous_day=False))
        submit_buy(client, 1)
        wait_for_event(client, EventType.ACKED)
