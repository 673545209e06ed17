"""Operations on a simulated cluster that several test files share."""


def kill_nodes(world, names):
    for name in names:
        world.agents[name].kill()


def restart_nodes(world, names):
    for name in names:
        world.restart_node(name)


def fail_over(world):
    world.controllers[-1].kill()
    world.take_over()


def drop_messages(agent, message_types):
    """Make `agent` ignore `message_types`, as with a hung disk, and keep up its heartbeats."""
    receive = agent.receive
    agent.receive = lambda session, item: isinstance(item, message_types) or receive(session, item)


def wait_until_finished(world, job_id):
    """Wait until the job has finished, and its stores have been notified."""
    world.wait_for_status(job_id, "finished", seconds=200)
    world.queue.run_for(5)


def retire_absent_nodes(world):
    """Stop waiting for the witnesses that are down, as a `drain` does that the log blocks."""
    world.queue.run_for(0.2)
    log = world.controllers[-1].log
    log.retire_nodes(log.get_status().needed_nodes)
