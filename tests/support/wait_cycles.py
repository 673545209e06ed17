"""Finds the nodes of a program that wait for each other."""

from collections import defaultdict
from collections.abc import Iterator

from soapstone.program.instructions import Instruction, Receive, Send, Wait
from soapstone.program.node_program import NodeProgram, Program


def find_blocked_nodes(program: Program, node_count: int) -> list[int]:
    """Run all nodes' transfers without data, and return the nodes that are in a wait cycle.

    A transfer completes when both of its ends are posted. Posting is monotonic, so the result is
    the same for every timing. Owners serve weights and gradients from threads that never wait for
    a program, so those transfers cannot be part of a cycle.
    """
    streams = [_list_instructions(program.expand_node(node)) for node in range(node_count)]
    posted_ends: dict[tuple[int, int], int] = defaultdict(int)
    waiting: dict[tuple[int, int], int] = {}
    runnable = list(range(node_count))
    while runnable:
        node = runnable.pop()
        for micro_batch, instruction in streams[node]:
            if isinstance(instruction, Send | Receive):
                key = (micro_batch, instruction.channel)
                posted_ends[key] += 1
                runnable += [waiting.pop(key)] if key in waiting else []
            elif isinstance(instruction, Wait):
                key = (micro_batch, instruction.transfer.channel)
                if posted_ends[key] < 2:
                    waiting[key] = node
                    break
    return sorted(waiting.values())


def _list_instructions(node_program: NodeProgram) -> Iterator[tuple[int, Instruction]]:
    for action in node_program.actions:
        yield from ((action.task.micro_batch, item) for item in action.list_instructions())
