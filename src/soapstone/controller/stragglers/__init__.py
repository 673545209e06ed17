"""The reactions to slow nodes, disks and links, without I/O."""
