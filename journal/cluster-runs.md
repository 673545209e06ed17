# The task executor and int8 on separate machines

Two questions remained that one 32-core machine cannot answer.

1. Does int8 train as well as bfloat16? Ten runs of 51M tokens take about 200 core-hours. They run side by side, each on three or four
   8-core machines, under random faults.
2. Does the task executor keep 32 two-core machines busy? On loopback a byte costs a tenth of the CPU time, and all cores have one speed.
   The job is the 1.1B model at batch 64 x 512 in float32. 5c11f5c had a cluster efficiency of 43%, and the target is 65%.
