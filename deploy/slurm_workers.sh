#!/usr/bin/env bash
# Lends a Slurm allocation to a running cluster, as one worker per node:
#
#     sbatch --nodes=48 deploy/slurm_workers.sh TOKEN_FILE [WORKER_OPTION]...
#
# TOKEN_FILE and the gradcode on PATH must be readable on every node.
#SBATCH --job-name=gradcode
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --time=06:30:00
#SBATCH --no-kill
#SBATCH --requeue
set -euo pipefail
: "${1:?usage: sbatch slurm_workers.sh TOKEN_FILE [WORKER_OPTION]...}"

# Enrolls and runs the worker, and repeats both after a failure, until SIGTERM.
run_worker() {
    local token_file=$1
    shift
    # The directory's path is part of a node's name under `token --per-address`, so it is fixed.
    # sbatch exports the submitter's TMPDIR, which all nodes may share, so it has the node's name.
    directory=${TMPDIR:-/tmp}/gradcode-$UID-$SLURMD_NODENAME-$SLURM_LOCALID
    [[ -O $directory && ! -L $directory ]] || mkdir -m 700 "$directory" || exit
    trap 'jobs -p | xargs -r kill; wait; exit 0' TERM
    while true; do
        if gradcode enroll --token "$token_file" --output-dir "$directory"; then
            gradcode worker "$directory" "$@" &
            wait $!
        fi
        sleep 5
    done
}

# --wait=0 and --kill-on-bad-exit=0 keep the other workers running when one task ends.
setsid srun --no-kill --wait=0 --kill-on-bad-exit=0 --cpu-bind=none \
    bash -c "$(declare -f run_worker); run_worker \"\$@\"" gradcode-task "$@" &
# srun answers SIGTERM by killing the tasks, so it has its own process group. scancel passes the
# signal to the tasks instead, and the workers hand over.
trap 'scancel --signal=TERM "$SLURM_JOB_ID" || true; wait; exit 0' TERM
wait $!
