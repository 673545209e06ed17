"""A resumed job of an earlier release may have no digest of its origin."""

from tests.known_issues.test_restore import mark_open
from tests.simulation.test_origin_digest import restore_child
from tests.simulation.test_unacknowledged_commands import resume_job


@mark_open("the origin was lost before an upgraded controller could record its digest")
def test_a_job_without_an_origin_digest_starts_only_from_the_submitted_weights():
    world, job_id = restore_child(is_diverged=True, has_steps=False, digest_location=None)
    resume_job(world, job_id)
    world.queue.run_for(30)
    assert world.get_status(job_id).step == 30
