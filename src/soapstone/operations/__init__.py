"""Tools for the operator of a real cluster: its installation files, and checks of its health."""
