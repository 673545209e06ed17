#!/bin/bash
# Trains one job on a whole allocation, and continues in further ones until the job has finished:
#
#     sbatch --nodes 8 --time 24:00:00 train.sbatch job.toml /shared/ada/run1
#
# Further arguments go to `soapstone train`. docs/slurm.md explains the options.
#SBATCH --job-name soapstone
#SBATCH --exclusive
#SBATCH --mem 0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode append

job=$1
output=$2
shift 2

srun --nodes "$SLURM_JOB_NUM_NODES" --ntasks "$SLURM_JOB_NUM_NODES" --ntasks-per-node 1 \
    --cpu-bind none --no-kill --kill-on-bad-exit=0 --wait 0 \
    soapstone train "$job" --output "$output" "$@"
status=$?

# `srun` reports a killed task even if the others have finished the job.
[ "$status" -gt 128 ] && [ -d "$output/model" ] && status=0
exit "$status"
