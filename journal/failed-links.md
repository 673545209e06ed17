# Failed links between nodes

## Problem

All packets between two racks were dropped, while the controller and a third rack reached every node. On over 400 machines the job stopped until
the link returned. With three racks of 10 local nodes it committed nothing in 900 s. A job learned of one broken connection in each attempt, needed
two faults to blame one end of it, and waited a minute between attempts from the tenth. A rack of N nodes thus needed more than N attempts.

Blame is the wrong tool here. It guesses from faults, each of which costs a 20 s timeout, where a probe measures a link in a millisecond.

## Options

| Option | Why not |
|---|---|
| Collect every `peer` failure of an attempt | A worker reports its first failure only, and uses only the links that its plan needs. The next plan uses others. |
| Probe all pairs after each fault | Every killed worker breaks connections. With 1,000 nodes that is a million handshakes for a healthy network. |
| Probe one node of each host or rack | It needs correct rack labels, and misses a closed port of one node. |
| Withhold one side from the whole cluster, like a node with a failed disk | The simplest rule, but a job that runs entirely on that side, with both copies there, would stop although nothing hinders it. |
| Connect by TCP without the handshake | Cheaper, and immune to a busy target. It takes a proxy that accepts and forwards nothing for a working link. |

## Choice

`LinkSurvey` measures, once for all jobs. The suspects of a fault probe every node, and the run's other nodes probe 16. Both ends of a failed link
that no complete probe explains then probe every node. A healthy network thus costs 18 connections a node, and a node that is cut off from all others
costs no more. The job restarts meanwhile as it always did, so ordinary recoveries do not wait for the survey. If the survey finds failed links
among its workers, the restart does not wait for a commit.

`FailedLinks.list_exclusions` gives each job up to six sides. For one, it keeps the node whose unlinked nodes have the least memory, drops those, and repeats. On a
failed switch this drops exactly the smaller side. The job takes a side that it fits: the one with its
workers, or else one with enough free nodes, or else the largest. A node that reaches no holder of some chunk, or
no store on another host, is left out too. The result joins the job's avoided nodes, so the queue, the choice of partners and the planner needed no
change. This replaces the probes that each job sent before it returned to an avoided node: those tested only 8 current workers, which could all be on
the node's own side.

False failures would cost healthy nodes, so three rules exclude them. The timeout is longer than the silence timeout, so a frozen node has either
woken or lost its session by then. A target counts only if it has sent a heartbeat after the probe. A prober's timeout begins again whenever any of
its probes ends.

## Result

Three racks of 50 one-core nodes, in network namespaces on 8 busy cores of one AMD EPYC (Zen 4), in one run. The first connection timed out 21 s after the cut. At 34 s the job
was loading on two racks, and `status` named the failed link. It committed at 55 s, and again at 59 s. Three racks of 4 nodes took 29 s for two commits.

`LinkSchedule` passed 2,000 new seeds, before jobs chose among several sides. Its schedules leave one node all of its links, so that every job has somewhere to load its step.

## What failed on the way

- The first version took the holders from a survey that was still collecting answers. Holders that had not answered seemed out of reach, and a job that
  could use 8 nodes planned for 4.
- A stall blames an arbitrary waiting worker, which the job then avoided as well as the failed side. New failed links now end the blame for network faults.
- It offered only the side with the most memory, and took every failed link as symmetric. An independent model tester then showed a job that never tried the
  only side with its `min_nodes`, two jobs that crowded on one side, and a handover that made no copy although a firewall blocked only the other direction.
  [The first and the last](bugs/failed-link-sides-and-directions.md) were regressions.

## Limits

A new controller knows no failed links, so a job that grows then meets them once more. State is not relayed: if no set of linked nodes reaches a
holder of every chunk, the job keeps retrying on the nodes that it has. A link that passes handshakes but drops large packets is left to the blame rules.
