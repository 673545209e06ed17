"""A controller process as a standby, and as the active controller of one term."""
