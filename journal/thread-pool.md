# The thread pool and the SIMD layer

## The problem

A step makes thousands of kernel calls, many under a millisecond, in workers that fork from a process
with loaded kernels and that often share cores with other nodes. Numba's `parallel=True` needs OpenMP,
TBB or a work queue that is not thread-safe, and a child forked after GNU OpenMP aborts. A Python
executor needs the GIL for each item. Neither was built or timed.

## The pool

Threads sit in a native loop. A job is published by storing its ticket count; a thread claims a ticket
by decrementing that count and only then reads the job's description, so the caller never waits for
a thread that holds none. Idle threads pause, then yield, then sleep on a futex.

A call with eight tiny items takes 2.4 us on one thread and 5.3 us on eight, Python included.

**The caller must be moved.** With threads pinned to cores 1 to 7 and the caller left to Linux, the
caller stayed on core 3 or 4 for all 100 samples in each of four trials while core 0 was idle. One
item of each product then started 300 to 570 us late. Pinning the caller would pin every thread that
it starts later, so each call compares `sched_getcpu` with the caller's core and migrates it if they
differ. It was then on core 0 in 400 of 400 samples. Pools without pinning showed no such problem.

## Keeping a thread on its rows

Row-wise kernels took as long on 32 Zen 3 threads as on 16. All threads claimed items from one
counter, so each kernel read rows that other cores had written. Now each thread has a contiguous
range of items and takes others' items only after its own. Attention needs its items to start in
order, and uses one range.

Microseconds for an addition followed by a norm's backward pass, 2,048 x 576 on 4 Zen 5 threads,
medians of 150 alternating runs:

| Version | Addition | Norm |
|---|---|---|
| One counter | 347 | 662 |
| Ranges, and prefetching in the column sums | 280 | 523 |
| Column sums cut by token block first, and joined by atomic additions | 206 | 382 |

The last change also speeds up the addition, whose output no longer moves to other cores. The gain is
smaller in a real step, where matrix products divide rows differently. On 16 Zen 3 threads the
addition's backward pass fell from 7 to 4 ms per 10 layers, and Combine from 13 to 11 ms. The norm's
backward pass stayed at 13 to 14 ms, of which the kernels are less than half.

## Python between kernels

In a loop, a product's Python code takes 25 to 50 us. In a step it takes far longer, presumably
because the preceding kernel has emptied the caches, and all other threads wait. `record_launches`
lets a caller run the Python code of many passes together and launch their kernels afterwards.

Median microseconds before a kernel, on 4 Zen 5 threads of a heavily loaded machine. The second column
is from an executor that records 256 instructions at a time, at about 20 us each:

| Kernel | Direct | Recorded |
|---|---|---|
| Matrix product | 186 | 70 |
| Attention, forward / backward | 116 / 221 | 14 / 26 |
| Addition | 110 | 42 |
| Norm, backward, which follows the flush of an accumulator | 392 | 224 |

Tokens/s of the 135M model on Zen 3, without commits, with steps of 2 x 2,048 tokens that alternate in
one process. The last column is a prototype that records the whole step. The host was busy.

| Threads | Before ranges and matmul's second pass | After | Also recorded |
|---|---|---|---|
| 16 | 854, 902, 891 | 850, 878, 907 | 907, 944, 879 |
| 32 | 842, 920, 941, 1,016 | 908, 977, 965, 1,303 | 892, 1,016, 1,011, 1,080 |

So the kernel changes are within the noise on 16 threads and gain about 7% on 32. Recording gained 4 to
8% in four of the seven pairs and lost in three. Not tried: a longer spin before threads sleep, and
launching the next kernel from native code.

## The SIMD layer

A vector is an LLVM vector of 16 lanes, which LLVM splits for narrower CPUs. The order of operations
is therefore the same on every target, and the known-answer digests of all kernels are equal with
AVX-512 and AVX2. The AArch64 branches in `simd/system.py` have never been run.

Traps found:

- Numba's `forceinline` is inherited by callees unless they set it to False.
- A masked load with no active lane is very slow on an unmapped page (see `matmul.md`).
- `while (x := f()) > 0` fails Numba's type inference.

## Compilation

Kernels are compiled without Numba's runtime, so they cannot allocate and arrays have no reference
counts for threads to contend on. The pool calls a kernel by address, so only a small launcher is
compiled for each argument list.

Numba's disk cache misses changes in callees, and concurrent writers race on its index files. Ours
has one checksummed file per function, in a directory keyed by all kernel sources and the CPU target.

Compiling all kernels took 32 s on one core, of which matmul was 10 s. Processes share that work
through one lock per module; the matmul module is then the critical path.

With the executor recording 256 instructions ahead, `benchmarks/step.py` on 8 threads (135M) gave 847, 913
and 990 tokens/s, against 815, 804 and 912 before it, alternating. So it stays.
