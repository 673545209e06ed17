from soapstone.program.task_policy import TaskPolicy
from soapstone.spec.plan import Phase, Task

FORWARD, INPUT_GRADIENT, WEIGHT_GRADIENT = Phase


def order_tasks(policy, tasks):
    for task in reversed(tasks):
        policy.add_task(task)
    return list(iter(policy.pop_tasks, []))


def test_input_gradients_precede_forward_tasks_and_those_weight_gradients():
    tasks = [
        Task(0, 4, INPUT_GRADIENT),
        Task(0, 2, FORWARD, 1),
        Task(0, 3, FORWARD),
        Task(0, 0, WEIGHT_GRADIENT, 5),
        Task(0, 1, WEIGHT_GRADIENT, 0),
    ]
    assert order_tasks(TaskPolicy(), tasks) == [[task] for task in tasks]


def test_a_closed_stage_runs_weight_gradients_by_matrix_and_in_batches():
    policy = TaskPolicy(weight_gradient_batch_size=2)
    policy.close_stage(0)
    tasks = [Task(0, index, WEIGHT_GRADIENT, 0) for index in (1, 2, 3)]
    tasks.append(Task(0, 0, WEIGHT_GRADIENT, 5))
    assert order_tasks(policy, tasks) == [tasks[:2], tasks[2:3], tasks[3:]]
