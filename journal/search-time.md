# The search's time, and where its plans fall short

Step times are **simulated**. Planning times are CPU seconds on a Zen 5 whose other cores were all busy.

## Problem

A 30B job on 480 machines [waited 90 s](where-time-goes.md) for one core, a context of 131,072 took two minutes to plan, and several of [the search's targets](search-challenge.md) were missed.
