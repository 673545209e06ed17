"""The planner's processes, and the controller's requests to them."""
