"""A client with a resume point trades only on that point's day."""

from rakestone import ClientOptions, ResumePoint
from session_fixture import SessionTestCase


class ResumedDayTest(SessionTestCase):
    def test_new_group_of_a_moved_strategy_is_bound_to_the_day_of_the_former_one(self) -> None:
        primary = self.connect_client(ClientOptions(resume_points={9: ResumePoint(20270108, 5)}))
        _, _, _, last_sequence, trading_day, *_ = primary.logons[0]
        self.assertEqual((trading_day, last_sequence), (20270108, 0))
