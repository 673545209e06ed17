"""Cost model, simulator and search."""
