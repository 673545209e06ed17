"""The load of a whole lab on real processes, with a failover and the loss of a rack."""
