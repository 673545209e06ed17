# The thread pool and the SIMD layer

## The problem

A step makes thousands of kernel calls, many under a millisecond, in workers that fork from a process
with loaded kernels and that often share cores with other nodes. Numba's `parallel=True` needs OpenMP,
TBB or a work queue that is not thread-safe, and a child forked after GNU OpenMP aborts. A Python
executor needs the GIL for each item. Neither was built or timed.

## The pool

Threads sit in a native loop. A job is published by storing its item count; a thread claims an item
by decrementing that count and only then reads the job's description, so the caller never waits for
a thread that holds no item. Idle threads pause, then yield, then sleep on a futex.

A call with eight tiny items takes 2.4 us on one thread and 5.3 us on eight, Python included.

**The caller must be moved.** With threads pinned to cores 1 to 7 and the caller left to Linux, the
caller stayed on core 3 or 4 for all 100 samples in each of four trials while core 0 was idle. One
item of each product then started 300 to 570 us late. Pinning the caller would pin every thread that
it starts later, so each call compares `sched_getcpu` with the caller's core and migrates it if they
differ. It was then on core 0 in 400 of 400 samples. Pools without pinning showed no such problem.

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
