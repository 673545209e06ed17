# Second copies cross a congested uplink

## Problem

The release stores a chunk's second copy in another rack if there is one. Commit 1a565ff ("Probe slow resources, and plan
around them") kept both copies in one rack while its uplink was congested; its `choose_fast_partners` has that code. A
failing switch is a likely cause of such congestion, so the copies shared a rack just when its loss was most likely. The same
code also gave up the second rack if all of that rack's nodes had a slow CPU, disk or link.

## Options

| Option | Steps of the 135M model, with 200 Mb/s between two racks of six machines | Loss of a rack |
|---|---|---|
| Both copies behind the uplink (1a565ff) | 23.2 and 20.1 s, measured. The job restarted 26 s after the fault, and 11 s after its end | The job pauses until the rack returns, or needs `rebuild` |
| Second copies cross it | At least 27 s within one rack, computed from 5 bytes a parameter. Not measured | No committed step is lost |

Durability comes before speed, so copies cross. `select_fast_holders` leaves out slow nodes and congested racks only while
two racks remain. With three racks, one congested uplink thus costs no more than before.

## What else had to change

The planner sees only the nodes that it is given, so a plan within one rack looked free of uplink traffic. For a 3.7M model
and 1 Mb/s, it predicted 0.7 s, while the copies need 148 s and a pipeline over both racks 146 s: that one sends half of
the copies in each direction. `plan_choice.py` now bounds such a plan's step by the time of its copies before it compares the two.

The seeded simulation charges only the uplink of an owner's rack, so it checks where the copies are, and not this time.
