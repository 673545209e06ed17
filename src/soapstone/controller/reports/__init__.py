"""What the API reports about the jobs, the nodes and the queue."""
