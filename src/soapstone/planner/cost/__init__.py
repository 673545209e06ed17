"""Hardware rates, and the costs of operators, stages and strategies."""
