import subprocess
import sys

import msgspec

from soapstone.node.speed_probe import ComputeSpeed

PROGRAM = """
import asyncio, msgspec
from soapstone.node import speed_probe, zygote

async def main(process):
    replies = asyncio.create_task(process.receive_replies())
    speeds = [await process.wait_until_ready(), await process.measure_speed(2)]
    print(msgspec.json.encode(speeds).decode())
    replies.cancel()

speed_probe.WINDOW_SECONDS = 0.002
process = zygote.Zygote()
asyncio.run(main(process))
process.close()
"""


def test_the_zygote_measures_one_core_at_start_and_all_cores_on_request():
    output = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, check=True).stdout
    quick, sustained = msgspec.json.decode(output, type=list[ComputeSpeed])
    assert min(quick.gflops_per_core, quick.bfloat16_speedup) > 0 == quick.speed_deviation
    assert min(msgspec.structs.astuple(sustained)) > 0
