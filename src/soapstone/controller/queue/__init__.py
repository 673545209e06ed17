"""The queue policy: the division of nodes among users and jobs, without I/O."""
