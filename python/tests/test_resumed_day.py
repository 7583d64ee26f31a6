"""A client with a resume point trades only on that point's day."""

from rakestone import ClientOptions, ClientTerminatedError, ResumePoint, TerminationReason
from session_fixture import SessionTestCase


class ResumedDayTest(SessionTestCase):
    def test_new_group_of_a_moved_strategy_is_bound_to_the_day_of_the_former_one(self) -> None:
        primary = self.connect_client(ClientOptions(resume_points={9: ResumePoint(20270108, 5)}))
        _, _, _, last_sequence, trading_day, *_ = primary.logons[0]
        self.assertEqual((trading_day, last_sequence), (20270108, 0))

    def test_former_group_binds_no_client_that_has_a_resume_point_of_a_current_group(self) -> None:
        resume_points = {9: ResumePoint(20270108, 5), 2: ResumePoint(20270111, 3)}
        primary = self.connect_client(ClientOptions(resume_points=resume_points))
        _, _, _, _, trading_day, *_ = primary.logons[0]
        self.assertEqual(trading_day, 20270111)

    def test_termination_names_the_resume_point_of_the_former_group(self) -> None:
        primary = self.connect_client(ClientOptions(resume_points={9: ResumePoint(20270108, 5)}))
        for replica in (primary, self.promote_replica(3, epoch=3)):
            replica.send_logout(3, TerminationReason.WRONG_TRADING_DAY)
        with self.assertRaisesRegex(ClientTerminatedError, r"resume_points\[9\]"):
            self.wait_until(lambda _: False)
