"""The active controller's work that needs threads, processes or timers."""
