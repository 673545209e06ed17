"""From a job file to a resolved job, and comparison of resolved jobs."""
