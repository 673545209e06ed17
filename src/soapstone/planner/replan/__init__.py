"""Changes to a running job's plan, after node losses or measured slowdowns."""
